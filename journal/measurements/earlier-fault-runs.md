# Fault runs of earlier commits

These are runs of `./dev chaos`, which [docs/guarantees.md](../../docs/guarantees.md) describes.

## Before the read engine's redesign

None of these runs had a violation. Those of 2d3182e ran seven at a time on 26 cores of an AMD EPYC
machine, at about 70% utilization. Those of edc8a60 were so short of CPU that they say little about the
failover bound.

| Run | Commit | Checked | Slowest fetch |
|---|---|---|---|
| No options | 2d3182e | Every fault but the overloads once, in 261 s | 0.69 s |
| `--seed 1` to `20`, `--duration 90`: 30 minutes | 2d3182e | Random faults; 191,900 Python, 31,867 S3 and 14,676 mount reads; 10,682 commit calls | Median run 0.69 s, worst 0.85 s |
| `--fault herds --duration 55`: seeds 1 to 9, and seed 7 seven more times | 2d3182e | Restores under faults | Median run 0.77 s, worst 0.90 s |
| `--seed 21 --tls --duration 120` | 2d3182e | Random faults | 0.62 s |
| `--seed 22 --source minio --duration 120` | 2d3182e | Random faults | 0.70 s |
| 12 VMs: 3 partitions, 2 power losses of all machines and 1 of the source | c0ecc11 | 41,233 completed reads; 1,274 acknowledged versions | |
| `--hosts 40 --fault herds --duration 90` | edc8a60 | Two whole and two sliced restores | |
| `--fault isolate_pinned_reader --isolation-duration 120` | edc8a60 | A reader paused and cut off for 2 minutes | |

On the VMs, each power loss came within about 0.2 s of an acknowledgement. 1,239 versions were verified in
the source; the other 35 belonged to the dataset with retention, and were deleted first. Three reads on
hosts that could reach the source took 1.1 to 1.2 s. Each was the first read of an object, with two
fetches. Every other read above 1.1 s lacked a source.

### Overload results

`--fault overloads` at 2d3182e, and two more runs of the full disk, whose column has the worst of the three.
No read failed.

| Worst value | Status 503 | Stopped source | Full disk | Limit |
|---|--:|--:|--:|--:|
| Node memory above `memory_size` (MiB) | 22 | 29 | 37 | 64 |
| Growth of a high-rate reader (MiB) | 29 | 20 | 22 | 64 |
| High-rate reader without a completed read (s) | 20.7 | | 16.4 | 30 |
| Background client without a completed read (s) | 19.5 | | 13.3 | 30 |
| Latency of the low-rate job (s) | 3.7 | | 1.6 | 15 |
| Recovery to the last delayed read (s) | 4.1 | 4.3 | 3.8 | 30 |
| Recovery to every writer's commit (s) | 0.8 | 1.1 | 2.0 | 30 |
| Source request rate afterwards, relative to before | 0.91 | 1.05 | 1.05 | 1.5 |
| Mean read latency afterwards (ms) | 2.6 | 3.1 | 2.8 | 15 to 17 |

## Release 3cccc37

The first two rows are of commit cd552a7.

| Check | Result |
|---|---|
| Ten machines without TLS. The source, the metadata machines or both lose power 8 times, each within 0.9 s of an acknowledged commit | No violation in 36,020 reads. Of 1,243 acknowledged versions, 1,232 were verified in the source; the other 11 belonged to the dataset with retention |
| Simulation seeds 0 to 9,999 | **Four failed** (1026, 1108, 4903 and 7739). [Storing a stamp with each version](../design/source-identity.md#the-stamp-of-a-version) fixed them |
| `--source minio --fault overload_refusing_source`, three runs | A background client completed no read for 25, 27 and **33 s**, and the low-rate job waited up to 5.4 s. No read failed, memory stayed within its limits, and the backlog drained in 11 to 17 s. With MinIO short of CPU it took 27 s, which broke the rules on the rate and the latency after an overload. [s3-connections.md](../design/s3-connections.md) has the later attempts |
