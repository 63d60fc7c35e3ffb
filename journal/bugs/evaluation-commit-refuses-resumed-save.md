# An evaluator's commit made every save of a resumed job conflict

- **Found by:** A model-run test of an unreleased fix.
- **Symptom:** With `--keep`, a job resumed by URL, by `load_checkpoint` or from an earlier version. An evaluator added a key before its first save, and every save raised `ConflictError`.
- **Cause:** Such a baseline had only version numbers, and retention deleted those versions.
- **Fix:** Listings and loads also record a fingerprint: the manifest's entries of `.metadata` and of a manager's header. It replaces the digest of the content.
- **Rejected:** Reading `.metadata` at the listing, which makes an evaluator wait for the source. Listing again if the newest version is deleted before
  its open, which could include a successor. Only `allow_replacement` does that.
- **Cost:** One more open for each listing. An uncached manifest page delays the load by 10 s while the source is down, and only the numbers count then.
- **Remains:** The service reports a manager's attempt as unpublished once retention has deleted its versions. If that happens between a job's
  baseline and its first save, the save is refused. A fix needs the attempt's record to say that it has published.
- **Test:** `test_baseline_outlasts_the_numbers_of_its_versions` in `test_checkpoints.py` and `test_manager_baseline.py`.
