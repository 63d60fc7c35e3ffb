# A pyarrow wrapper committed when its function returned

- **Found by** a model-run tester.
- **Symptom.** An unclosed stream around an fsspec file replaced the file with a prefix.
- **Cause.** The release of a returning function's variables resembled a call of the Python method `close`.
- **Fix.** `close` is a native callable, so the two instructions differ.
- **Cost.** None.
- **Test.** `test_dropped_wrapper_does_not_commit` in `test_fsspec_failures.py`.
