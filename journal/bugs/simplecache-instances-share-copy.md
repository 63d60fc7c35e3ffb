# A `simplecache::` layer returned another layer's version

- **Found by** a model-run tester.
- **Symptom.** Two layers with different versions and one directory returned each other's bytes in about 6% of concurrent
  reads.
- **Cause.** The local name depended only on the path, so one layer replaced the copy between the other's check and `open`.
- **Fix.** With the default mapper, each path has a directory with one copy for each ETag. A read removes the other copies
  that have been unused for 60 s. `same_names=True` and custom mappers prescribe the name, so without a number each version has a
  directory. One for each ETag would separate a shapefile from its siblings. The plain name is a hard link to the last copy, from which
  the next version links an unchanged file. The layer writes files in place, so it gets temporary names for that. A numbered path
  uses only the plain name, never replaces it, and is refused if it has other content.
- **Failed attempt.** Numbered paths had those directories too. A recursive glob of the cache then found each file twice, files from
  two source directories were no longer siblings, and a copy did not outlive its version. All three worked in e71df29.
- **Cost.** Disk space for the contents that were in use during the minute before a file's last read. With prescribed names and no
  number, a lookup checks each version's directory, and a recursive glob finds both links.
- **Test.** `test_simple_cache_instances_keep_separate_copies` and the `test_same_names_*` tests in `test_fsspec_versions.py`.
