# A busy node made a healthy cluster skip snapshots

- **Found by:** CI, where `test_nodes_with_several_threads_replicate_and_serve_large_parts` completed the steps `[1, 1, 1]` in place of `[1, 2, 3]`.
- **Symptom:** With three clusters on one loaded core, the test failed in 1 of 9 runs, with the `skip_reason` "no node accepts a copy: host-2: the node does not answer".
  CI's output had no `skip_reason`, so which of the two timeouts below ended its saves is unknown. The test now prints it.
- **Cause:** The manual lets a node be silent for 5 s, but two shorter timeouts failed a snapshot. The origin abandoned each receiver after 1 s, also the last one.
  A rank skipped every save after 1.5 s, even with a staging buffer in hand. The snapshot's own work causes such a silence, on all receivers at once: in samples of `/proc/PID/syscall`,
  their event loops were busy for up to 0.8 s, mostly runnable, and otherwise in `mmap`, `munmap`, `madvise` and `brk` behind the workers that populate the copies.
- **Fix:** Only `kNodeSilenceTimeout`, 5 s, fails a snapshot. A receiver is still hedged after 0.3 s, and replaced after 1 s if a candidate remains.
  A rank uses its buffer, or waits for one, while its session lasts.
- **Cost:** If a node stays silent, a save without a buffer blocks for 5 s in place of 1.5 s, once. A `close` or a durable save's own upload can be 3.5 s later.
  If no other host can take a copy, the snapshot fails 4 s later, and the saves in that time are skipped.
- **Wrong guesses:** An election only delays the catalog write: the suite passed with etcd's leader paused every 4 to 12 s. Mapping on a worker was not built, because `malloc` waits for the same lock,
  and most of the silence was a wait for the CPU.
- **Tests:** `ReplicatorTest.WaitsForSilentHoldersThatNoNodeCanReplace` and `SnapshotSilenceTest`.
