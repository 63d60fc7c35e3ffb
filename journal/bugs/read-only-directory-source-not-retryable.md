# A read-only directory source gave permanent errors

- **Found by:** a model-run tester.
- **Symptom:** Publishes and direct opens failed with `io_error`, and succeeded after a remount.
- **Cause:** Only the source server reported a failed write as retryable.
- **Fix:** A directory source reports it as `unavailable` too.
- **Cost:** The error arrives after `retry_timeout` rather than at once.
- **Test:** `DraftTest.WriteErrorOfADirectorySourceIsRetryable`.
