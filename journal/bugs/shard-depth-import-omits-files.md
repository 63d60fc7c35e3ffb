# An import with `--shard-depth` omitted files

- **Found by:** A model-run tester, before the option's release.
- **Symptom:** The commit succeeded without a file that had moved between two shards' directories. It also accepted the shards of two buckets with equal directories and different objects.
- **Cause:** The listing's hash covered only the names of the directories at that depth.
- **Fix:** For a bucket it covers the location, as it did with `--shard-boundaries`. For a directory the option is refused.
- **Options for a directory:** The directories' timestamps show only moves directly below them, and differ between copies. Comparing each shard's newest change time with the others' start
  needs one clock, and mounts of object stores have no such times. Listing everything on every host is exact, and is what happens without the option.
- **Cost:** Every host lists the whole directory. A bucket's objects that are added during the import may still be omitted, as the manual says.
- **Tests:** `test_shard_depth_is_refused_for_a_directory`, `test_shards_that_divide_two_buckets_are_refused`.
