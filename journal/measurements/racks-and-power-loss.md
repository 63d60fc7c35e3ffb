# Several ranks on a host, a lost rack, and power loss

Earlier runs on separate machines had one core, one rank and one node thread for each host, and no rack labels. Snapshots had never met a real power loss.

## Questions

1. With four ranks and two node threads on each host, do the main job's lost time, stall (target 0.2%) and slowest step hold from 16 to 96 hosts, while a rack is lost during a durable save?
2. Is a restore within 1.2 times raw TCP's time on the same machines? It was [2.7 times](where-the-time-goes.md), and the cause was not isolated.
3. After a power loss of hosts, of the metadata machines with etcd, and of the source, under load, is every acknowledged version whole, and does the job resume from one whole state?
4. Do the [waits of 25 to 45 s](separate-machines.md#288-and-500-machines) return?

One machine cannot answer them: it has one page cache, so it loses no unsynced write, and its hosts share their cores.

## Method

`cluster/rack_loss_job.toml`, with `--tls --timeline --set node.thread_count=2`. Each rank saves 8 MiB every second step, durably every tenth, and restores 128 MiB that 16 ranks share: 512 MiB for each host.
The rack is lost one step after a durable save begins, and spares take its ranks. The small cluster has 27 machines, with 16 hosts in racks of 4. The large one has 118, with 96 hosts in racks of 8.
**That is 0.6% of the full size.** The sizes were chosen to show a trend at the least cost.

Hosts have four virtual cores. The network is a mesh of user-space tunnels that uses those cores, and processor speeds differ by up to a factor of 2. All clusters together cost 147 core-hours. In most restores the hypervisor took 20 to 59% of
a few hosts' cores, against 2 to 5% of the median host's. Unless a commit is named, the product is 0ad41b1a with later renames. No read of any benchmark failed or returned a wrong byte.

## The main job

| One run each | 16 hosts | 96 hosts | 96 hosts, seed 37 | The same, `read.relay = "redirect"` |
|---|--:|--:|--:|--:|
| Wall time for 64 s of computation, s | 80.6 | 83.6 | 83.7 | 83.7 |
| Lost time | 19.4% | 22.3% | 22.3% | 22.3% |
| To the first step: the start; the restart, s | 4.4; 9.0 | 8.6; 6.3 | 8.3; 7.4 | 6.9; 8.2 |
| Stall, without the restart | **0.45%** | **1.37%** | **0.59%** | **0.69%** |
| Median stall of a step without a save; with one, ms | 2.5; 16 | 4.9; 16 | 6.0; 17 | 8.3; 14 |
| Slowest step's stall, ms | 28 | 532 | 39 | 47 |
| Worst read, s | 6.3 | 5.8 | 4.7 | 4.4 |

Every restart resumed from the newest snapshot, and repeated one step. [The phases](where-the-time-goes.md#four-ranks-on-each-of-96-hosts) are in the table of where the time goes.

- **Lost time nearly holds** for six times the hosts. It is two restores in 80 s, so it is no production job's fraction.
- **The stall misses 0.2%,** which is 4 ms a step. A save blocks the median rank for 1.6 ms, but the step waits for the slowest of up to 384, and every second step has a save.
- The stall of 532 ms came two steps after the restart, while prefetches still waited for the lost rack and all three regional nodes were near their links' rate. Those causes are not separated.
- **The waits of 25 to 45 s did not return.** These clusters are smaller than the 500 machines that had them, and below the size at which tunnels are opened on demand, so this is weak evidence.

### The release candidate, commit 961625d0

These are 27 other machines, whose median host lost about 20% of its cores to the hypervisor during raw TCP. So they do not compare the two commits.

| 16 hosts | Seed 36 | Seed 37 | Reference |
|---|--:|--:|---|
| Wall time, s; lost time | 82.8; 21.5% | 81.4; 20.2% | |
| The last host's restore: the start; the restart, s | 7.3; 7.9 | 6.3; 7.6 | Raw TCP: 3.8, 4.5, 4.1 |
| Stall, without the restart | **0.35%** | **0.47%** | `null`, which reads and saves nothing, for 12 steps: 0.17% |
| Median stall of a step without a save; with one, ms | 2.4; 7.9 | 3.4; 13 | `null`: 2.3; 2.9 |
| Slowest step's stall, ms | 43 | 23 | `null`: 18 |
| Worst read, s | 6.1 | 3.9 | |

The restore takes 1.5 to 1.9 times raw TCP's median. A step without a save stalls about as long as with `null`, so the machines' own noise uses most of the 0.2%, and the blocking saves are the excess.

## The restore

The job was cut to a cold restore, a snapshot, and a restart from it, without tokens. Raw TCP has no TLS, and its bytes are not verified. On 96 hosts the five variants alternated three times, and no host was lost.
Times are seconds from the start, of which the start spread is 0.3.

| 96 hosts | Median host | Last host: cold | Last host: from the snapshot | Median of the last, ÷ raw TCP's |
|---|---|---|---|--:|
| Raw TCP from 16 peers | 2.3 to 2.7 | 4.6, 3.7, 5.9 | | 1 |
| Raw TCP from 2 peers | 2.4 to 2.5 | 11.7, 5.1, 7.2 | | 1.6 |
| Trees (the default) | 3.1 to 5.0 | 7.9, 7.3, 5.6 | 9.0, 6.9, 5.3 | **1.5** |
| Four pairs of trees, each in another host order | 3.4 to 3.7 | 6.1, 5.0, 5.4 | 6.1, 6.0, 6.7 | 1.3 |
| Redirects | 2.5 to 2.8 | 7.4, 5.8, 5.3 | 6.2, 5.3, 5.6 | 1.2 |

**The cause is that a tree runs at the rate of its slowest member or path.** A host has two parents, and its read window needs both.

- Raw TCP from two peers has the trees' tail, without any of Tidepool's code.
- In all six restores with trees, the last three hosts were of one reader group and finished within 0.1 s. Each time, one of them had lost 22 to 56% of its cores to the hypervisor.
- With redirects, which avoid a backlogged host, the median host takes 1.13 times raw TCP's time, with TLS and verification. The last host was then always a machine that had lost 41 to 59% of its cores.
- Wrong guess: CPU time for each byte. Tidepool's processes use 12 to 22% of a host's cores, and half of the cores are idle with trees. On the earlier one-core hosts the CPU was 75% busy, so it may explain the rest of their 2.7.
- More trees, a trial that was not kept, shorten the tail but not the median: they spread the paths, and a slow host is still interior in half of them.

**The default stays.** The main job took as long with redirects as with trees, because the barrier waits for the slow machine's own slice in either case. Trees are [faster on equal links](../design/restart-herd.md), and read less from the source in large herds.
What stands in the way is the slowest machine, and then a tree that cannot demote a slow member.

On 16 hosts these were single runs, and the restart lost a rack. The spares start their nodes at the restart, and populate their memory during the restore. A spare was last in three of the four restarts with trees and TLS, the main job's included.

| 16 hosts: median host / last host, s | Cold | After the loss of a rack |
|---|---|---|
| Raw TCP from 16 peers | 1.9 / 2.2, 1.9 / 2.2, 2.3 / 3.3, 2.1 / 2.5 | |
| From 4 peers; from 2 | 2.3 / 3.6, 2.6 / 7.6; 2.7 / 5.5, 2.4 / 6.4 | |
| Trees | 3.7 / 4.0, 4.9 / 6.6, 2.8 / 3.4 | 3.7 / 4.9, 5.7 / 5.8, 2.5 / 6.6 |
| Trees without TLS | 2.7 / 5.0 | 3.7 / 5.8 |
| Redirects; without a declared group; both | 2.3 / 4.1; 2.6 / 5.4; 2.3 / 2.5 | 3.4 / 3.6; 2.6 / 4.0; 2.3 / 6.0 |

## Power loss

Eleven machines ran [the chaos load](../../docs/guarantees.md#separate-machines) without TLS: a source, three metadata machines with etcd, a regional node and six hosts, four of them with a rank of the snapshot job.
A power loss drops the machine's unsynced writes. The job was relaunched after each one, with its ranks on other hosts. In run 2 and half of run 1, the services' disks were limited to 2,000 and 1,500 operations a second, to lengthen each sync.

| Run | 1 | 2, commit 57a79342 | 3, commit 961625d0 |
|---|--:|--:|--:|
| Power losses | 17 | 39 | 13 |
| Of every machine; the source and all metadata; the source; all metadata | 4; 2; 3; 2 | 5; 3; 3; 6 | 3; 0; 3; 2 |
| Of one metadata machine; one cache; all ranks' hosts | 1; 3; 2 | 7; 15; 0 | 1; 3; 1 |
| Acknowledged versions, with durable saves | 1,587 | 1,129 | 1,156 |
| Verified whole at the source; the others were deleted by retention first | 1,523 | 1,073 | 1,117 |
| Verified after a later power loss of the source | 48 | 64 | 41 |
| Reads | 60,732 | 47,556 | 43,933 |
| Restores: of a snapshot; of a version | 12; 6 | 1; 1 | 10; 4 |
| **Violations** | 0 | 0 | 0 |

The job fell back to a version only after every holder had lost power. The load deletes versions within seconds, after verifying them, so few are alive at any one fault.

- **A control shows that the check can fail.** With the source's `fsync` and `fdatasync` replaced by no-ops, one power loss gave 34 violations. Reads then failed with "lacks changes that the cluster has acknowledged", and none returned a wrong byte.
- **A fallback can take over 10 s, and a new attempt starts that time again.** The metadata service waits 10 s for a holder that it does not know. In run 2 the job was relaunched at most 9 s apart, so 38 attempts in a row were killed while they waited,
  and that run says little about snapshots. In run 1 the fallbacks took 0.5 to 9.0 s. In run 3, whose ranks started together with the servers, those after a power loss of every machine took 14.6 to 16.4 s.
- The checker had a false alarm in the control: a rank saw a snapshot 0.5 to 2.8 ms before another machine's clock recorded its last submit. That comparison now uses `--clock-tolerance`, which is 0 on one machine.
