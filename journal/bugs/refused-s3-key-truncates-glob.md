# A refused credential truncated a glob

- **Found by** a model-run tester.
- **Symptom.** 100 of 20,000 files were listed after a key rotation.
- **Cause.** fsspec's `walk` and `isdir` take any `OSError` for absence.
- **Fix.** Both ignore only a missing path.
- **Cost.** None.
- **Test.** `test_refused_listing_raises` in `test_fsspec_failures.py`.
