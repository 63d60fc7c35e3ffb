# A wrapper's finalizer published a truncated object

- **Found by:** A model-run tester.
- **Symptom:** A function raised before closing `io.TextIOWrapper(draft.open(key))`. Its caller skipped the file and committed,
  and the prefix replaced the base's object.
- **Cause:** The finalizer calls `close` after the handler, when no exception is visible.
- **Fix:** `ObjectWriter` shares the `_dealloc_warn` hook of fsspec's files and ignores that `close`, so the commit is refused.
- **Cost:** A program that never closes its wrapper is refused.
- **Test:** `test_draft_files.py`.
