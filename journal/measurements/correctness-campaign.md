# Fault campaign after the correctness fixes

A model-run tester that wrote none of the code ran these checks on one machine with 32 cores. Other work kept its load average between
55 and 170. The chaos checker subtracts CPU waits from latencies, so it is lenient at that load. Commits after 7ba2504 are not covered.

| Check | Commit | Result |
|---|---|---|
| Simulation, seeds 0 to 9,999 | 8172125 | No violation. Neither in 2,151 seeds at 334e27c, nor in 2,000 at 7ba2504 |
| `./dev chaos`, also with `--fault overloads` and `--fault appends` | 334e27c | No violation. The slowest fetch took 0.65 s |
| `./dev chaos --hosts 40 --fault herds`, seeds 2, 4, 6 and 8 | 334e27c | No violation. The slowest fetch took 0.70 s |
| An upgrade from e71df29 under load, with a source server, TLS, a directory or two endpoints | 8172125, 7ba2504 | 5 of 5 had no client error and no lost append |
| `recover` of data that e71df29 or 3cccc37 stored | 8172125, 7ba2504 | 10 of 10 kept the bytes, deletions, named pins, retention and numbering |

A separate history checker recorded 240 s of clients' calls under faults. Five of its six configurations failed at 8172125:

| Source | Result at 8172125 | After the fix |
|---|---|---|
| Source server, with catalog faults | A save in a metadata outage raised an error that was not retryable | Passed at 18092a6 |
| MinIO with TLS and catalog faults | The same | Passed at 18092a6 |
| Directory with TLS and catalog faults | The same | Passed at 18092a6 |
| MinIO | A listing exceeded the retention after a commit beside a deletion | Passed at 334e27c |
| Directory | [A stopping gateway answered 500](../bugs/stopping-gateway-answers-500.md) | Passed at 7ba2504 |
| Two source servers with TLS | Passed | Passed at 7ba2504, with catalog faults too |

Three further runs ended in an error of their script. Not covered: faults of a directory source itself, an upgrade or `recover` of earlier
data on S3, and chaos on an idle machine. The [MinIO overloads](../bugs/s3-overload-unequal-shares.md) have their own runs.
