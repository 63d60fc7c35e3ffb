# An outdated job's save replaced its successor's export

- **Found by:** A model-run test.
- **Symptom:** With `--keep 1`, the successor saved and then published its weights. The outdated job's next save succeeded, and retention deleted the export.
- **Cause:** No remaining version had a checkpoint to compare. Only a job with an empty baseline was refused then.
- **Fix:** If no remaining version is known or has a checkpoint, a save is refused unless the oldest one directly follows a known number. Any other deleted version may have been a successor's checkpoint.
- **Cost:** A job is also refused if retention has deleted its checkpoint and the version after it, in favor of versions without one, unless [its own process committed the deleted ones](own-commits-refuse-later-saves.md). `allow_replacement` lets it continue.
  An exact check needs the catalog to keep the number of a deleted checkpoint.
- **Test:** `test_job_that_has_saved_replaces_only_its_own_export`.
