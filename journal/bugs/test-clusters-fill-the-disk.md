# Test clusters outlived their tests, and filled the disk

- **Found by:** A CI run that failed on a full disk.
- **Cause:** Each etcd member preallocates 128 MB. A module's shared cluster lasted until its worker ended, so each of 11 workers accumulated up to eight.
  A cluster's files also stayed if its `down` failed, and its daemons outlived a killed worker. Debug sections were 88% of each executable.
- **Fix:** Only the `cluster` fixture lasts for the whole run. `Cluster.destroy` kills what `down` leaves, and a process that waits on a pipe from each worker destroys that worker's clusters if it dies.
  The linker compresses debug sections, which shrinks the release build from 3.0 to 1.9 GiB. `.ci/run` checks the free space first, and ends with the failed assertions instead of a log's last lines.
- **Cost:** A module that uses the secure cluster starts it again.
- **Tests:** `tests/tools/test_cluster_cleanup.py`.
