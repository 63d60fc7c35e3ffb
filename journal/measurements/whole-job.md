# Where a job of 131,072 ranks waits for the control plane

`python -m bench.whole_job --hosts N --real-nodes R`, with 8 ranks a host, two metadata nodes and three etcd members, on loopback without TLS. Parts have 4 KiB, and
all files are in memory. Each figure is one run on 32 cores. Except in the first section, other work kept them at load averages of 60 to 165.
The ranks of a real node share one client. The ranks' comparison through PyTorch's store is not included. [The design entry](../design/whole-job-control.md) has the changes.

## On an idle machine

These are the latest runs, at cd66f999 on 32 otherwise idle Xeon cores. They include Boost's parser for etcd's replies and the [workers' semaphore](../design/worker-wake-ups.md), whose shares of the gain were not separated from the machine's load.
Seconds until the last host; every run is listed.

| Hosts; real nodes | TLS | First join | Start | First snapshot | Durable save | Later snapshot | Restart | `pin list` |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 4,096; 256 | Yes | 10.5 | 1.2 | 0.6 | 2.6 | 0.45 | 1.3 | 0.3 |
| 16,384; 256 | Yes | 14.0, 13.5, 14.0 | 4.2, 4.1, 4.1 | 1.9, 1.8, 1.9 | 11.0, 10.5, 10.8 | 1.2, 1.2, 1.1 | 5.3, 5.1, 5.4 | 1.3, 1.0, 1.3 |
| 16,384; 256 | No | 10.5 | 3.1 | 1.5 | 8.8 | 1.0 | 4.2 | 1.0 |
| 4,096; 2,048 | Yes | 10.5 | 2.8 | 7.9 | 8.6 | 0.5 | 9.7 | 0.3 |
| 8,192; 2,048 | Yes | 10.5 | 3.7 | 8.8 | 9.5 | 0.7 | Failed | |
| 16,384; 2,048 | Yes | 10.5 | 8.2 | 10.7 | 14.9 | 1.1 | Failed | |

With 256 real nodes, four times the hosts take four times as long to restart, and a metadata node's thread is busy throughout. Idle, it uses 0.13 to 0.19 cores at 16,384 hosts, and up to 0.26 in the 10 s after a save.

With 2,048 real nodes the machine is the limit: the restart of 4,096 hosts used 26 cores, 16 of them in the nodes. In the two failed restarts, reads of parts from nodes on the same machine timed out after 5 to 10 s,
and the benchmark stops at a part that it cannot read. A real job would have fallen back to the durable version. Some second copies were on simulated hosts, which serve no reads. Those restarts were not profiled.

## With TLS

These are earlier runs, at load averages of 30 to 120, with `--secure`. Seconds until the last host, and in parentheses a metadata node's CPU seconds.
[The nine targets](scale-targets.md) have the other limits at this size. The later sections precede the [longer interval under load](../design/whole-job-control.md#periodic-requests).

| Hosts; real nodes | First join | Start | First snapshot | Durable save | Restart | `pin list` | Metadata node, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1,024; 512 | 13 (3.4) | 2.4 (1.1) | 3.4 (0.7) | Not run | 2.4 (0.8) | 0.2 | 103 |
| 4,096; 256 | 15 (9.1) | 3.8 (2.7) | 3.5, within the durable save | 13.7 (5.6) | 3.1 (2.3) | 0.5 | 405 |
| 4,096; 2,048 | 19 (9.1) | 10.2 (5.1) | Failed | | | | |
| 16,384; 256 | 40 (30) | 10.5 (7.9) | 3.0 (2.4) | Not run | 15.4 (12.2) | 3.6 | 1,088 |

A later snapshot of 4,096 hosts took 0.9 s. Without TLS, the earlier and the current code ran side by side at 16,384 hosts: the start took 10.4 and 9.0 s, and the restart 14.8 (11.6) and 11.3 s (8.8).
The earlier code's 11.0 s on an idle machine would then be 8.4 s, but that was not measured, so these runs did not show the goal of 10 s. With TLS the restart fell only from 16.7 to 15.4 s, in separate runs.

The thread is still the limit. In a restart of the earlier code, `malloc` and `free` took 33% of it, decoding etcd's JSON 21%, and sending replies 15%; the first overlaps the others.
In one run, only one metadata node had `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. It used 9.9 CPU s for the restart instead of 11.8, and 0.23 cores instead of 0.33 before the job.
A first join is dominated by handshakes, at about 1.3 ms each. A start makes none with the metadata nodes for a simulated host.

Earlier runs with TLS or 2,048 real nodes did not finish for three reasons, all in the benchmark:

| Cause | Evidence | Change |
|---|---|---|
| Every node reads `/proc/locks` at its start, under a lock of the whole kernel | After 100 s, sampled nodes had used 0.06 CPU s, and waited in `percpu_rwsem_wait` | With `/dev/null` over that file, they join in 19 s. They then detect an exit by the PID alone |
| A node that has read a sample connects to its grid of 256 neighbors | 256 nodes used 104 CPU s in the next 7 s, mostly in libcrypto. 2,048 would need about 120 cores | Only 16 nodes read. With 32 reading nodes and two simulating processes, two snapshots still timed out behind such handshakes, as far as CPU times show |
| Simulated hosts joined the job as `node`, and real ranks as `publisher` | The restart was refused | They name the same owner |

No whole run with 2,048 real nodes finished on the busy machine. Three were made. One found the first cause, and one was ended by a memory estimate that was too high. The third started the job, and failed 13 s into its first snapshot:
ranks got `Broken pipe` when they fetched their buffers' descriptors, for which a node waits 10 s. 85 hosts' ranks shared one thread, which competed with 2,048 nodes.
A [rank that is stopped during that handshake](snapshot-targets.md#a-rank-that-stalls-while-it-fetches-a-buffer) gets the same error. It is the reason of a skipped snapshot, which this benchmark treats as fatal.
At 16,384 hosts, 2,048 real nodes need about 60 GB (calculated), mostly for member lists, and 50 GB were available.

## Idle machine

16,384 hosts with 128 real nodes, `--saves snapshot --idle 4`, with the changes against repeated requests. The code before them has no idle run of this size.

| Step | Seconds until the last host | CPU s of each metadata node | CPU s of etcd |
|---|--:|--:|--:|
| First join, spread over 10 s | 12.8 | 8.3, 8.0 | 9.8 |
| Start | 5.8 | 5.8, 5.8 | 13.2 |
| Snapshot | 1.5 | 1.4, 1.4 | 0.3 |
| Restart | 11.0 | 10.1, 11.0 | 30.8 |
| `pin list` | 1.5 | 0.6, 0.2 | 0.3 |

The restart misses its goal of 10 s, and a metadata node's thread is busy throughout. The last host had opened after 8.0 s, joined after 9.8 s and restored after 10.4 s.
The opens of a start end after 3.6 s. Those of a restart share the thread with the releases of the dead ranks' pins, which is the likely difference. A metadata node had 509 MiB.

No run with 2,048 real nodes finished at that commit. With TLS they joined in 130 s, using 415 CPU s, while the metadata nodes used 69 and 54. In the next 4 s the nodes used
13 cores, and the run's limit of 150 s ended it about 15 s into the start. Before the changes, the join had not finished at that run's limit of 100 s. Neither was profiled.
On the busy machine a node had 4 threads and up to 30 MiB. Under a descriptor limit of 20,000, two simulated hosts then share a connection.

## Slow metadata nodes

`--metadata-cpu-share` suspends the metadata nodes for part of every 50 ms, from the end of the join. On the busy machine they get less than that share. There were 16 or 32 real nodes.

| Hosts; share | Code | Start, s (CPU s of a metadata node) | Restart | Failed attempts of opens |
|---|---|--:|--:|--:|
| 4,096; 0.2 | Before | Unfinished after 90 | | 49,000 |
| 4,096; 0.2 | Only the callers' changes | Unfinished after 90 | | 3,900, of which 1,200 were timeouts of etcd |
| 4,096; 0.2 | All changes | 30 (5.1) | 33 (6.3) | About 1,100 |
| 4,096; 0.2, beside a build and a second run | All changes | 22 (4.0) | Unfinished after 90 | 17,000 |
| 16,384; 0.5 | All changes | 25 (9.3) | 79 (29) | About 2,000 |
| 16,384; 0.3, beside that build | All changes | Unfinished after 150 | | 14,000 |

So a start survived more than before, but the slowdown was not yet proportional: the restart at a share of 0.5 took almost three times the idle machine's CPU time.
That run had 37,000 timeouts of snapshot polls, and 24,000 calls that left a silent server for the other one.
In the fourth row's snapshot, a metadata node used only 6% to 8% of a core, and heartbeats alone need 7% to 13%. The cause of the two unfinished runs was not isolated further.

With `--processes 6` the join of 16,384 hosts did not finish, before or after the callers' changes, and connections were closed continuously. The likely cause is in the benchmark:
a process then has enough connections to close its idle ones.

## Restart of 16,384 hosts on the busy machine

This and the next section precede those changes. With 128 real nodes, at a load average of about 90. Seconds from the kill until a host's last rank has finished the phase.

| Phase | Half | 90% | Last | Before: last |
|---|--:|--:|--:|--:|
| Open and pin the dataset | 3.7 | 5.7 | 6.5 | 14.1 |
| Join the job | 6.8 | 7.9 | 9.7 | 18.0 |
| Locate and read the part | 7.0 | 8.4 | 9.7 | 18.3 |
| Vote | 10.8 | 11.1 | 11.4 | 22.0 |
| First read, real hosts | 10.7 | 10.8 | 10.8 | 19.4 |

| CPU s | Each metadata node | etcd, 3 members | 128 nodes | Their ranks | Simulated hosts |
|---|--:|--:|--:|--:|--:|
| Restart | 8.5 | 14.8 | 3.5 | 14.4 | 19.8 |

The limit is about 2 s, by calculation: each metadata node needs four requests a host at an assumed 10 µs, and etcd needs 32,768 writes at 0.3 ms on 8 cores.
The hosts mostly wait. A real host's node and ranks compute for 0.14 s of the 11 s, and a metadata node's one thread for 75% of it. Nothing uses a disk.
The last hosts are last in that thread's queue, and the vote makes all wait for them. Single requests were not timed.

## Growth

Seconds until the last host, and in parentheses a metadata node's CPU seconds.

| Hosts; real nodes | First join of the nodes | Start | Snapshot | Durable save | Restart | `pin list` | Metadata node, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1,024; 256 | 14 (2.8) | 2.3 (0.6) | 0.4 (0.1) | 4.6 (1.3) | 1.5 (0.6) | 0.2 | 66 |
| 4,096; 512 | 21 (7.9) | 7.0 (2.7) | 1.1 (0.5) | 36 (13) | 26 (10) | 0.7 | 257 |
| 16,384; 128 | 29 (20) | 8.5 (6.4) | 2.3 (1.9) | Not run | 11.4 (8.5) | 2.5 | 630 |
| 16,384; 256 | 28 (20) | 37 (16) | 2.3 (1.9) | 75 (44) | 13.3 (11) | 4.7 | Not measured |

The nodes arrive within 10 s. The restart of the second row and the start of the last ran at load averages above 150, and repeated opens that had timed out.
A run of 16,384 hosts with 512 real nodes and TLS, at a load average of about 100, joined in 109 s, and its start failed with timeouts.

The 11.4 s is the best restart, and does not repeat on this machine. Of five further runs of 16,384 hosts with 256 real nodes, one started in 15.6 s and restarted in 27 s, and four did not finish their start
within 33 to 40 s. In the two that were sampled, the metadata nodes were runnable and got about 40% of a core.
