# Paused publishers block other publishes

- **Found by:** the model-run tester `guards`.
- **Symptom:** With `max_pending_requests = 64` and 12 paused publishers, a publish exited with 75.
- **Cause:** An upload that waits for its client still counts against the limit for writes.
- **Fix:** Open, with no attempt.
- **Cost:** None.
- **Test:** `test_shared_source.py::test_stalled_uploads_do_not_block_a_publish`, which is expected to fail.
