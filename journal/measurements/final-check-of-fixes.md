# Final check of the fixes

A model-run tester that wrote none of the code ran these checks on 20 of a shared machine's 32 cores. **It found one new bug, which lost no data and is fixed.**
Every run is listed, and no failed one was repeated on its commit. Load is the machine's one-minute average, as mean / maximum. The commits are
44d0690, bf7ea36 (changes `recover`), 7fae4fc (Python code), bc280c7 (reverts a part of bf7ea36) and 35895a5 (fsspec).
On 410d5bc, only that fix was checked. Later commits are not covered.

| Check | Commit | Load | Result |
|---|---|---|---|
| `./dev demo` in a fresh clone, twice | bf7ea36 | 39 / 48, 22 / 29 | Both passed, with no failed or wrong read. The environment and the compiler cache existed |
| `./dev test` in the second clone | bf7ea36 | 105 / 169 | 1,115 C++ tests and 2,401 Python tests passed, with 58 expected failures, in 19 minutes |
| `pytest` of the four changed Python test files | 7fae4fc | 79 / 94 | 336 passed, 18 expected failures |
| `pytest tests/cluster/test_partial_restore.py` | bc280c7 | 96 / 124 | 41 passed, 6 expected failures |
| `pytest` of the two changed fsspec test files | 35895a5 | 69 / 81 | 175 passed, 7 expected failures |
| `./dev chaos` | bf7ea36 | 8 / 15 | No violation. The slowest fetch took 0.75 s |
| `./dev chaos --fault overloads` | bf7ea36 | 14 / 50 | No violation. The longest time without a completed read was 20.6 s, for a limit of 30 s |
| `./dev chaos --hosts 40 --fault herds --seed N`, with 2, 4, 6 and 8 | bf7ea36 | 9 to 12 / 14 | No violation. The slowest fetches took 0.63, 0.67, 0.52 and 0.82 s, plus at most 0.08 s of scheduling delay |
| `tidepool-simulate`, seeds 0 to 9,999 | 44d0690 | 52 / 83 | No violation |
| The same | bf7ea36 | 100 / 169 | No violation |
| An upgrade from e71df29 under load in the changelog's order, with a source server, TLS, a directory or two endpoints | 44d0690 | 60 to 77 / 83 | 4 of 4 had no client error and no lost append |
| The same | bf7ea36 | 80 to 137 / 169 | 4 of 4 |
| `recover` of data that e71df29 or 3cccc37 stored, five runs each | 44d0690 | 38 to 79 / 83 | 10 of 10 kept the bytes, deletions, named pins, retention and numbering |
| The same | bf7ea36 | 23 to 130 / 138 | 10 of 10 |
| The same, one run each | bc280c7 | 112 to 120 / 124 | 2 of 2 |

## Reproductions of earlier bugs

Testers' standalone scripts, which are not in this repository, each start a cluster and trigger one bug. Only those of two known issues fail:
[a reused version number](../bugs/known-c2-restore-reuses-version-number.md) and [a changed sample order](../bugs/upgrade-changes-order-of-skipping-run.md).

| Scripts | Commit | Load | Passed |
|---|---|---|---|
| All of the bugs that these fixes address | 44d0690 | 61 / 83 | 137 of 139 |
| Those of recovery | bf7ea36 | 66 / 138 | 23 of 24 |
| Those of fsspec, and of the loader | 7fae4fc | 123 / 139 | 15 of 15, and 19 of 20 |
| Those of recovery, of fsspec, and of the loader | bc280c7 | 105 to 117 / 124 | 23 of 24, 15 of 15, and 19 of 20 |
| Those of fsspec | 35895a5 | 63 / 81 | 15 of 15 |
| Those of bugs that were fixed before | 44d0690, 7fae4fc | 51 / 68, 88 / 139 | 27 of 27 on each |

## History checker

A separate checker recorded 240 s of clients' calls in each run: 20,000 to 42,000 calls and 48 to 70 faults. It no longer tolerates a commit on a
version whose deletion is pending, a missed conflict of `rebase`, or a delayed retention. Unlike its earlier form, it lets a `recover` fail a bulk publish.

| Source | Seed | 44d0690 | Load | bf7ea36 | Load |
|---|--:|---|---|---|---|
| Source server, with catalog faults | 101 | Passed | 56 / 68 | Passed | 67 / 138 |
| Two source servers with TLS and catalog faults | 107 | Passed | 67 / 83 | Passed | 108 / 150 |
| MinIO | 104 | Passed | 66 / 83 | Passed | 129 / 169 |
| MinIO with TLS and catalog faults | 103 | Passed | 55 / 68 | Passed | 129 / 169 |
| Directory | 105 | Passed | 56 / 68 | **Failed** | 112 / 169 |
| Directory with TLS and catalog faults | 106 | Passed | 68 / 83 | Passed | 128 / 150 |

**The failure was [a new bug](../bugs/repeated-commit-has-wrong-content-id.md).** A commit that was repeated after its version's collection returned the right number with a wrong `content_id`. The
collector clears the manifest root, and `GetContentId` hashed the empty string, so all such replies had one id. A deterministic script fails at
bf7ea36 and at e71df29, and passes without the collection. The checker tolerates this reply unless it sorts first among a number's descriptions.

fd935d6 returns an empty id instead. At 410d5bc and a load of 57, the script passes with and without the collection, `test_repeated_commit.py` has 5 passes
and 1 expected failure, and a version without objects keeps its id. The checker did not run again.

## Changed tests, ac9ca1c to 410d5bc

No fault test is removed, and no chaos limit, seed or workload changes. Every test that passed at ac9ca1c is as strict, with these changes:

| Test | Change | Verdict |
|---|---|---|
| Four C++ tests that release a direct host | They pass `is_forced` | The same assertions. New tests cover the refusal without it |
| `test_repeated_publish_names_its_version_after_the_base_is_collected` | The `conflict` comes from `preview`, not `publish`, and an equal commit must return its version | A changed behavior, asserted as exactly |
| `test_collection_does_not_wait_for_an_exited_client` | It requires the blobs' deletion | Stricter |
| Former expected failures | They must pass now. That of a corrupt roster asserts its repair, not that it is unchanged. Those of a repeated `--mirror` and of a prefetching wrapper's example batch remain expected failures | Stricter |
| Prefetches behind a stopped source | The expected failure uses 8 KiB ranges, and is strict | Stricter |
| The two MinIO overloads | Only the `reason` of the expected failure, which now names both | Unchanged: neither runs by default |

**Two tests that were added after ac9ca1c passed, and became expected failures when their fixes were reverted:** the `dir` case of
`test_layer_above_an_archive_url_resolves_latest_again` (09adfc6) and `test_accept_loss_restores_no_collected_version` (bc280c7).

Not covered: faults of a directory source itself, TLS to MinIO itself, the MinIO overloads, an upgrade or `recover` of earlier data on S3,
a first installation of the environment, and chaos, the simulation, the history checker, an upgrade under load or the whole test suite after bf7ea36.
