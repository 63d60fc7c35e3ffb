# Earlier tests' snapshots filled the common cluster

- **Found by:** A CI run in which two consecutive tests of the manager had their snapshot skipped.
- **Cause:** Each test's last snapshot stays for `snapshot_timeout`, and the common cluster had 64 MiB for them. A probe after each test showed 62.5 MiB in use at those two after `test_manager_ranks.py` alone,
  and 10 MiB after `test_manager.py`. The result depends on which tests a worker has run. The failure itself did not recur in three attempts, and its skip reason was not recorded.
- **Fix:** That cluster may allocate 1 GiB. The tests of a full node have their own clusters.
- **Cost:** A test's large save now passes through the node, where it used to exceed its memory.
