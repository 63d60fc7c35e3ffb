# The ranks of a job's only replica opened different versions

- **Found by:** A model-run test.
- **Symptom:** Tensor-parallel ranks passed `rank=0, world_size=1`, a version was published between their opens of `latest`, and they read different batches without an error.
- **Cause:** `world_size=1` was taken for a dataset that one rank reads alone, so the ranks did not agree on a version.
- **Fix:** These opens also take the version of the first rank, which needs no wait for the others. They have their own counter, so one rank's extra dataset does not shift the split datasets.
- **Cost:** Two store requests for each open of `latest`. Ranks that open one path independently, at different times, get the version of the first one's corresponding open, unless they pass a `Version`.
- **Rejected:** Comparing versions and orders too: ranks that each have their own data pass the same arguments, and would be refused. A `Version` that each rank has opened itself is therefore still not compared.
- **Test:** `test_ranks_of_the_only_replica_open_one_version` in `test_rank_agreement.py`.
