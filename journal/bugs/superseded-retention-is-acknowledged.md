# A retention setting was acknowledged without its deletions

- **Found by:** a model-run tester.
- **Symptom:** Overlapping settings of 1 and 5 both succeeded, and left the setting 5 with all three versions.
- **Cause:** The second setting replaced the first while that was pending.
- **Fix:** A setting waits until the previous one is recorded and has started all its deletions. Waiting only
  for the record left the same fault beyond 40 versions, which one transaction deletes.
- **Cost:** None.
- **Test:** `LateRequestTest.RetentionAppliesCompletelyBeforeAConcurrentSetting`.
