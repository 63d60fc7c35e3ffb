# A commit omitted a writer that finished during its scan

- **Found by:** a model-run tester.
- **Symptom:** With over 384 writers, an unnamed writer's finish and the commit both succeeded, and the
  version lacked that writer's objects.
- **Cause:** The scan of the writers is paged. The commit checked only that it had seen the writer that
  finished last, which could be on a later page.
- **Fix:** The last writer's name is the scan's first key, and the commit requires that it is unchanged. Each
  writer finishes once, so the name never repeats.
- **Cost:** None.
- **Test:** `ConflictTest.WriterThatFinishesBetweenPagesOfTheScanIsNotOmitted`.
