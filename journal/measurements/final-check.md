# The final independent check

The checker had written none of the code. It began at daa00cb, found four faults, and was repeated on their fixes. Local runs
shared one 32-core machine at a load average of 20 to 75.

## Promises

| Promise | Checked by |
|---|---|
| A read gives the exact bytes or an error | Chaos runs, the simulation, power loss, the mixed load |
| An acknowledged version is durable and immutable | Chaos runs, the simulation, power loss |
| A pin isolates its reader, the catalog is linearizable, and pins and blobs are reclaimed | Chaos runs, the simulation; power loss, without the blobs |
| No cache fault fails a read, and failover is bounded | Chaos runs, the simulation; the mixed load, without the bound |
| Backpressure drops nothing and bounds memory | Overload runs. **Failed** |
| Concurrent writers have a serial order, and no checkpoint mixes two saves | The mixed load, power loss, directed programs. **Failed twice** |
| A loader yields each sample once, and resumes with the remaining ones | The mixed load, a new user's job. **Failed** |
| Copies of a version, the gateway's `latest` | Only the chaos scenarios for them |
| Imports, cluster identity, roles and grants | Not checked again; they have their own tests |

## Faults

### A node's memory grew with a backlog

`--seed 8107 --fault overloads --tls` measured 102 and 128 MiB above `memory_size`, for a limit of 64. The first guess was the
stopped source, during which the first violation was recorded. Sampling showed a flat size then, and a jump within seconds
of each *recovery*. The checker stops sampling before that, so only a following overload sees it, and no run of a single fault does.

The second guess was replies queued for a slow client. The cause was that a chunk's transfer kept all its blocks until its last request
ended. With eight reads of each chunk in a shuffled backlog, finished reads' blocks stayed on the heap. Each request now pins only its own blocks.

| Hosts' resident MiB after a stopped source; single runs | TLS | No TLS |
|---|---|---|
| 3cccc37 | 89 to 99 | |
| daa00cb | 47 to 52 | 62 to 120 |
| Fixed | 35 to 41 | 42 to 43 |

Seed 8107 then passed with 51 MiB. In `small_misses`, three alternating runs had medians of 290 source MiB for both builds, and 0.601
against 0.587 CPU ms a read. By the code, replies to a client that does not read are still bounded only by that client's window; this was not measured.

### Two lost updates through fsspec

[The earlier check](write-and-upgrade-check.md#writes) left both as documented limits. In both, two callers modify the same state and
both succeed, and no order of the two gives the result, so they are faults.

| Fault | Fix | Rejected, not built |
|---|---|---|
| A worker's read or write replaced the expectation of the thread that had created their instance. Asyncio tasks lost increments in the same way | Each thread or task also has a private read set. Only its own read or write replaces a record | Thread-local sets: zarr reads and writes a chunk in different threads |
| A zarr array created with `mode="w"` or `overwrite=True`, or unpickled, erased another process's append. The creation is an explicit overwrite, but the later `append` is not | An instance and its pickled copies expect the zarr metadata that it has read or written | Expecting every write: two processes could not overwrite one status file |

Twelve new test cases fail without these fixes. A cached `cat_file` took 20.9 to 23.4 µs before and 20.3 to 24.9 µs after, in three alternating runs.
A thread's memory for each file doubles to 32 bytes.

At first a conflict moved the private record to the shared set, so that the read could be repeated in a library's threads. That lost an update:
after any worker's read, a stale retry succeeded. The move is removed, so a thread that has read a file must repeat the read itself.
A retry with pyarrow's `read_table` and `write_table` still succeeds.

One case stays open, and the manual states it: a value is read in one thread or library call's thread and written in another, while a third
changes the file through the same instance. The writing thread has read nothing, so the file system sees a blind write.

### Lightning repeated or omitted an epoch

A job with the installed wheel, token data and checkpoints at URLs was killed at steps 27, 50, 53 and 104 of 150. It ran 200 steps.
The existing tests resumed once, and only with `max_epochs`.

| Resume | Lightning's behavior | Effect |
|---|---|---|
| From an epoch's last batch, and later again | It does not count the next epoch's start, so each later checkpoint looks like an epoch's end, and restores no loader | The second resume repeats its epoch |
| From an epoch's end, with `max_steps` | It keeps the finished batch count, also with PyTorch's own loader | The next epoch has one batch, or none |

| Option | Result |
|---|---|
| Correct it in `align_lightning_progress`, and refuse the bad resumes without that | Not built. In the first case the bad resume gives the loader no state, like any resume from an epoch's end. In the second the state is that of a last batch, which resumes correctly. Only a refusal of correct resumes from an epoch's last batch would cover them |
| **When Lightning selects the epoch, find its loop on the call stack and correct the counters** | Chosen, although [the loader had given up the call stack](../design/loader-position.md). The position still does not depend on it. If Lightning renames `_FitLoop.on_advance_start`, a test fails |

Afterwards 1,485 single and double resumes in 63 configurations matched the uninterrupted run. They exclude checkpoints that Lightning saves in
the middle of a gradient accumulation, just after a resume. The killed job ended with the same samples and weights as an uninterrupted one.

## Chaos runs

| Seed | Faults | TLS | Calls | Reads | Violations |
|---|---|---|--:|--:|--:|
| 8101 | Each but the overloads | No | 47,207 | 26,357 | 0 |
| 8102 | The same | Yes | 48,654 | 27,036 | 0 |
| 8108 | The same, on MinIO | No | 52,227 | 29,193 | 0 |
| 8103 | Herds on 40 hosts, declared | No | 16,581 | 11,430 | 0 |
| 8104 | The same, undeclared | Yes | 15,654 | 10,776 | 0 |
| 8105 | Random, 120 s | Yes | 22,526 | 12,954 | 0 |
| 8106 | The same | No | 28,810 | 15,806 | 0 |
| 8107 | Overloads | Yes | 112,635 | 75,439 | **3** |
| **After the fixes** | | | | | |
| 8107 | Overloads | Yes | 115,543 | 77,702 | 0 |
| 8115 | The same | No | 115,554 | 77,190 | 0 |
| 8111 | Each but the overloads | Yes | 50,534 | 28,295 | 0 |
| 8113 | Herds on 40 hosts, declared | Yes | 14,775 | 10,512 | 0 |
| 8114 | The same, undeclared | No | 12,678 | 9,029 | 0 |
| 8116 | Random, 150 s | No | 32,379 | 18,295 | 0 |

The slowest fetch took 0.84 s. In the herds, the worst had 0.75 s plus 0.27 s of scheduling delay.

The source client's congestion window changed after these runs, up to 3842a2a. There, seed 8117 ran `services`, `network` and `reads` on MinIO with
7,418 reads and no violation, and simulation seeds 10,000 to 10,999 passed. The overloads were not run again.

## Simulation

Seeds 0 to 9,999 pass at daa00cb, including 1026, 1108, 4903 and 7739, with 7.1 million reads, 270,000 publishes and 330,000 faults. All 10,000 pass again after the fixes.

## Mixed load

Nine runs of 40 to 200 s, four with TLS, used four hosts with caches far smaller than the data. The last six ran on the
fixes. 218 faults killed, paused or corrupted random sets of caches, or killed or paused a metadata node, an etcd member or the source. Nothing failed.

| Load | Count | Check |
|---|---|---|
| Small, unaligned and overlapping reads, with 1.7 million announcements | 2,690,562 | Every byte. In two instrumented runs, 18% and 23% of the source reads were partial blocks |
| `read_csv`, append and `to_csv` of one URL by three processes | 3,567 commits, 5,871 conflicts | Each acknowledged row exists once, and no refused one |
| Checkpoints of two processes, to the same URLs and with `CheckpointWriter` | 1,829 saves | Each acknowledged one loads its own tensors, and `latest` is unmixed |
| Loaders that resume at random world sizes, batch sizes and worker counts | 2,041 resumes, 164 epochs | Every token, and each sample once an epoch |

## Power loss

Nine one-core machines ran the chaos load at daa00cb, without TLS. The source lost power three times, all metadata machines twice, and all machines
twice, one after another within 9 s. For the last four losses, the hosts also appended to one file in fsspec transactions.

- The history has 39,906 reads and no violation. Of 946 acknowledged versions, 935 were verified without damage. Retention had deleted the other 11.
- All 99 acknowledged transactions were present once and verified, and none of the 102 refused ones. Their commits were not in the history, so the checker at
  first reported their dataset as unexplained, 21,781 times. That dataset was then excluded, and checked against the writers' own logs.

## Changed tests

| Tests | Verdict |
|---|---|
| Herd scenarios, whose seed decides whether they declare a group | The same faults and limits. The default seed covers only declared groups |
| Herd tests that now declare their group | The same limits. Two had lost their undeclared case: one copy for each host, and the failover bound with isolated relays. Both cases pass, and are restored |
| Eviction tests of `test_fsspec_conflicts.py` | Every conflict is still asserted, and one needless conflict is now excluded. The bound on the number of records became an exact size for each file, since nothing is evicted |
