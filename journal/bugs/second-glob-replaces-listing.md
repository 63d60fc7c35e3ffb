# A removal after a second glob or a `copy` erased an unlisted file

- **Found by** a model-run test.
- **Symptom.** An instance archived a directory and removed it, together with a file that another process had added meanwhile.
- **Cause.** An instance kept one listing for each directory, and ignored every listing within an operation.
- **Fix.** It keeps one for each pattern and depth, and records the listings of a copy's source.
- **Cost.** Up to 64 listings for each directory, of which the oldest is dropped first.
- **Test.** `test_each_listing_of_a_directory_protects_it` in `test_fsspec_listings.py`.
