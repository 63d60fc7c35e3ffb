# Retention deleted the version before a killed overwrite

- **Found by** a model-run review of the manual's exceptions, reproduced by the model-run tester `files`.
- **Symptom.** With `--keep 1`, the only version mixed old and new chunks.
- **Cause.** Every file-by-file version is partial, the finished one too.
- **Fix.** A process's partial drafts share a name suffix, and retention keeps the last version of the newest N + 1 such series.
  A series starts a new pass when it changes one of its own files again, and the end of its previous pass is kept too.
  This is incomplete: later writers still displace the whole version, and so does a file that is rewritten during a save. A
  finished update of some chunks makes the same commits as a killed overwrite, so an exact rule could delete nothing. Marking the
  base complete was rejected, since it may be a killed job's and would displace checkpoints. So was a commit at exit, which
  workers skip. Keeping each series that is larger than all newer ones would retain removed data indefinitely.
- **Cost.** Up to 2N + 1 more retained versions, and a hash in memory for each file of a pass. No record format changes.
- **Test.** `test_retention_keeps_the_previous_save_of_a_process`, and
  `test_retention_keeps_the_version_before_an_overwrite` in `test_fsspec_failures.py`, whose second case is expected to
  fail.
