# `publish` omitted a listed file that `stat` did not find

- **Found by:** A model-run test on a FUSE mount that caches absent names.
- **Symptom:** Exit code 0 and a version without the file, after which `--keep 1` deleted the complete one.
- **Cause:** Both functions that list a directory took ENOENT from `stat` for a concurrent removal.
- **Fix:** They are now one. A name counts as removed only if a second listing lacks it. Otherwise the listing gives `unavailable`, which names the file. That also covers a source directory on such a mount.
- **Cost:** One more read of the names, without `stat`, when a file vanishes during a listing.
- **Test:** `test_listed_file_that_stat_does_not_find_publishes_nothing`.
