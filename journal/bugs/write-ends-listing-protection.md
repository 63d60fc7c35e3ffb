# A compaction that wrote first erased an unlisted file

- **Found by** a model-run test.
- **Symptom.** An instance listed `part-*`, wrote `all.csv` beside them and removed `part-*`, including a part that was added
  during the write.
- **Cause.** A listing protected only the files that existed at the first change below its directory.
- **Fix.** In a directory where the listing showed an entry, removals compare it again at the first of them.
- **Cost.** A driver that lists a non-empty directory must list it again before it removes the files that its workers have added
  there. A file that is added after the first removal is not protected.
- **Rejected.** Comparing at every removal, which refuses a loop that clears its workers' directory after one listing.
- **Test.** `test_removal_after_a_write_keeps_an_unlisted_file` and `test_driver_removes_its_workers_files` in
  `test_fsspec_listings.py`.
