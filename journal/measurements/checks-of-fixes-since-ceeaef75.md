# Checks of the fixes since ceeaef75

All testers were models that had not written the code. They ran the unchanged programs as separate processes, on a 32-core machine with a load near 100, so nothing was timed.

## The new features, at be01a926

| Area | Bugs | Runs without a find |
|---|--:|---|
| Snapshots and `CheckpointManager` | 16 | 9 recorded histories with 68,938 calls and 268 faults; 79 launches on three racks |
| Formats, indexes and directories | 13 | 1,392 mixture resumes; 5,800 tar shards against WebDataset; 2.3 million ranges under kills and corruption |
| Imports, collection and the upgrade | 5 | 2,494 commits beside collection and 80 faults; 7 of 8 upgrades from ceeaef75 under load. In the eighth, a deleted version stayed pinned for over 20 s after its reader's exit, which did not recur |

As at ceeaef75, random faults found nothing new. Every find came from reading the code and aiming at it.

## The fixes

| Fixes | Finds | Of which regressions |
|---|--:|--:|
| Listings of imports, the checkpoint baseline, the manager | 9 | 6 |
| fsspec's listings, retention | 11 | 7 |
| Recovery and adoption | 7 | 3 |
| Formats and indexes | 3 | 2 |
| Gateway, exit codes and the lease | 3 | 3 |
| Loaders | 8 | 8 |
| Snapshots, marks and shard boundaries | 3 | 1 |
| The repairs of the baseline, listings and Parquet batches | 7 | 7 |

Most regressions were in the Python layers, and most of those were refusals: a rule that infers a program's intent from its calls also matches a correct program.
They were found by running ordinary programs against ceeaef75 and the new code side by side. The project's own tests passed throughout. The last repairs, and those of the adoption, had no further tester.

## Changed tests

Testers who had not written them found the changed tests as strict, with these exceptions:

- Thirteen tests of a source outage or a stale pin now have [one etcd member](../bugs/election-during-source-outage-stops-opens.md). Their assertions and timeouts are unchanged, and the two bugs that an election shows have expected failures.
- `test_save_without_a_baseline…` and `RecordThatArrivesDuringTheMerge…` cover fewer cases.
- The two tests `test_commit_of_another_key…` became weaker through `allow_replacement()`. The cases that they missed were regressions, and now have their own tests.

The chaos run's S3 client failed once on the gateway's new status 409 for a deleted version. It now records that as `not_found`, like the earlier 404, so the checker still requires that the version was not visible.
