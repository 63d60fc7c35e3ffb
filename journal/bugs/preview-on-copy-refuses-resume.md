# Reading a copy on one rank prevented a resume

**Found by:** a model-run tester.

**Symptom:** Rank 0 read two batches of `copy.copy(dataset)` after a 10 s stall. When all ranks then loaded one state,
another rank raised `ConflictError`.

**Cause:** The copy shared the dataset's rank checks, so its start was submitted as the rank's first position.

**Fix:** A copy has its own checks. They compare the version and the order, wait for no rank, and submit no position.

**Cost:** Ranks that load different states into copies are not detected.

**Test:** `test_ranks_resume_after_one_has_read_a_copy` in tests/python/test_rank_agreement.py.

**Rejected:** Comparing the n-th copies of the ranks: a copy that only one rank makes shifts the count.
