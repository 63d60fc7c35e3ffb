# A deletion reported `permission_denied`, and deleted the version

- **Found by:** a model-run tester.
- **Symptom:** A metadata node died during a deletion, and the other node's newer grants refused the retry. The error was final, and the version
  was deleted.
- **Cause:** `FailedAttempts` made a refused retry retryable only for commits.
- **Fix:** It does so for every method that is not in `kReadOnlyMethods`.
- **Cost:** A caller without a grant gets `unavailable`, with the refusal in its message, if an earlier attempt of the same call may have reached
  a server. Its next call gives `permission_denied`.
- **Test:** `test_refused_retry_of_an_effective_deletion_is_no_final_error`.
