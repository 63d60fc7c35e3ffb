# A compaction removed a file that it had not listed

- **Found by** a model-run test.
- **Symptom.** A transaction read a directory, removed it and wrote one file. A file that another process had added meanwhile was
  lost.
- **Cause.** The listing used the instance's version, and the removal the draft's newer base.
- **Fix.** [Listings count as reads](../design/fsspec-one-writer.md#listings-as-reads), in a transaction and in an instance.
- **Cost.** A transaction that lists a directory before its first change conflicts with that directory's other writers. An
  instance must list again before it removes files that other processes have added since its listing.
- **Wrong guess.** Listings after the first change were also expected at first, which refused a correct program.
- **Test.** `test_unlisted_file_is_not_erased` and `test_summary_of_an_outdated_listing_conflicts` in `test_fsspec_listings.py`.
