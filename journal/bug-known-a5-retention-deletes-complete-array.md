# Retention deleted the version before a killed overwrite

- **Found by** a model-run review of the manual's exceptions, reproduced by the model-run tester `files`.
- **Symptom.** With `--keep 1`, the only version mixed old and new chunks.
- **Cause.** Every file-by-file version is partial, the finished one too.
- **Fix.** A process's partial drafts share a name suffix, and retention keeps the last version of the newest N + 1 such series.
  This is incomplete: later writers still displace the whole version, and so does a process that overwrites its own output. A
  finished update of some chunks makes the same commits as a killed overwrite, so an exact rule could delete nothing. Marking the
  base complete was rejected, since it may be a killed job's and would displace checkpoints. So was a commit at exit, which
  workers skip.
- **Cost.** Up to N more retained versions. No record format changes.
- **Test.** `test_retention_keeps_the_version_before_an_overwrite` in `test_fsspec_failures.py`, whose second case is expected to
  fail.
