# A failed lookup blocks a directory's rename and removal

- **Found by** a model-run tester.
- **Symptom.** `exists` finds no file, and another process creates it. Every `mv` or `rm` of its directory raises `ConflictError`.
- **Cause.** The removal expects the file's absence, and neither a listing nor the conflict ends that expectation.
- **Fix.** A removal or rename with a directory ignores failed lookups, since it derives from a listing.
- **Test.** `test_directory_change_after_failed_lookup` in `test_fsspec_read_tracking.py`.
