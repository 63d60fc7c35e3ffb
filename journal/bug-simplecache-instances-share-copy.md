# A `simplecache::` layer returned another layer's version

- **Found by** the model-run tester `thooks`.
- **Symptom.** Two layers with different versions and one directory returned each other's bytes in about 6% of concurrent
  reads.
- **Cause.** The local name depended only on the path, so one layer replaced the copy between the other's check and `open`.
- **Fix.** With the default mapper, each path has a directory with one copy for each ETag. A read removes the other copies
  that have been unused for 60 s. `same_names=True` and custom mappers prescribe the name, so each version has a directory, also for
  a path with a number. One for each ETag would separate a shapefile from its siblings. The plain name is a hard link to the last copy,
  from which the next version links an unchanged file. The layer writes files in place, so it gets temporary names for that.
- **Cost.** Disk space for the contents that were in use during the minute before a file's last read. With prescribed names, a lookup
  checks each version's directory, and neither a deleted version nor an earlier directory of `cache_storage` gives a hit.
- **Test.** `test_simple_cache_instances_keep_separate_copies` and the `test_same_names_*` tests in `test_fsspec_versions.py`.
