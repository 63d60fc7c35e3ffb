# A descriptor shortage aborted a finished draft

- **Found by:** a model-run tester.
- **Symptom:** A few milliseconds without a free descriptor on a metadata node made every writer upload again.
- **Cause:** Any permanent error of the conflict check counted as a conflict, and a directory source reports
  this one as `io_error`.
- **Fix:** Only `conflict` and `already_exists` abort the draft, and a commit reports `io_error` as retryable.
- **Cost:** None.
- **Test:** `ConflictTest.ReadErrorAtAnyStepLeavesTheDraftOpen`.
