# A commit was acknowledged before its retention deletions

- **Found by:** a model-run tester, once.
- **Symptom:** The old version was still listed after a commit that overlapped `set_retention`.
- **Cause:** No retention applies while a setting is pending, and the commit did not wait for that setting.
- **Fix:** A pending setting counts as retention in progress, so the commit completes it and its deletions
  first.
- **Cost:** None.
- **Test:** `CommitFaultTest.CommitCompletesAPendingRetentionSetting`.
