# A stream or listing looked finished after an exception

- **Found by:** A model-run tester, as a lead from the code.
- **Symptom:** A loop that caught an error and called `next` again ended without the remaining items.
- **Cause:** `stream`, `list_objects`, `list_pages` and `diff` returned generators, which end at their first exception.
- **Fix:** Their iterators raise `ConflictError` after a failure.
- **Cost:** One more Python call for each item. The iterators have `close`, but not `send` or `throw`.
- **Test:** `test_failed_iterator_does_not_look_finished` in `test_reads.py`.
