# rsync skips a changed file of equal size

- **Found by** the model-run tester `connectors`.
- **Symptom.** The documented call kept an earlier step's weights.
- **Cause.** fsspec compares sizes by default.
- **Fix.** None for the default: the file system sees only a listing, on fsspec's own thread. The manual's call has
  `update_cond="always"`.
- **Cost.** That call copies every file.
- **Test.** `test_default_rsync_copies_a_change_of_equal_size` in `test_fsspec_versions.py`, expected to fail.
