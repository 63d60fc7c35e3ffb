# A listing with `refresh=True` did not end a refusal

- **Found by** a model-run test.
- **Symptom.** After `find` of a dataset, the removal of a subdirectory stayed refused although the program had listed it again.
- **Cause.** A listing that omitted nothing was discarded at the first changed key, so the ancestor's older one decided for the
  next key.
- **Fix.** A compared listing remains. `ls` with `refresh=True` also supersedes the older listings of its directory and its
  ancestors for the files of subdirectories.
- **Cost.** An instance keeps a listing's hashes after its first change.
- **Test.** `test_refresh_of_a_subdirectory_ends_the_refusal` in `test_fsspec_listings.py`.
