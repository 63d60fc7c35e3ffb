# The ranks of a job's only replica can open different versions

- **Found by:** A model-run test.
- **Symptom:** Tensor-parallel ranks passed `rank=0, world_size=1`, a version was published between their opens of `latest`, and they read different batches without an error.
- **Cause:** `world_size=1` also denotes a dataset that one rank reads alone, so the ranks do not agree on a version.
- **Status:** Open. Pass a version number, a named pin or one process's `Version`.
- **Failed attempt:** Each rank's n-th such open of a path took the version of the first rank's n-th one. It was reverted because it silently returned outdated versions:
  after one extra open on rank 0 the other ranks always got the previous version, a rank did not see its own publish, and each evaluation in a forked process opened the first version again.
- **Rejected:** Comparing versions and orders: ranks that each have their own data pass the same arguments, and would be refused.
- **Test:** `test_ranks_of_the_only_replica_open_one_version` in `test_rank_agreement.py` is an expected failure.
