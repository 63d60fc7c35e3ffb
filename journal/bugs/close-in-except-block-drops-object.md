# A `close` in an exception handler dropped an object from its draft

- **Found by:** A model-run tester.
- **Symptom:** An iterator closed its `Draft.open` file in `except StopIteration`. The commit succeeded without the object, which
  e71df29 stored.
- **Cause:** The fix for text wrappers discarded a file that was closed during an exception, and raised that exception again. The
  program's own handler consumed it.
- **Fix:** The file stays open, so the commit is refused until the program closes or discards it.
- **Cost:** This correct program is refused too: a wrapper's `close` after a failed write makes the same call.
- **Test:** `test_draft_files.py`, which replaces a test that expected the silent discard.
