# A repeated `publish_step` published its step twice

- **Found by:** A model-run tester, before the manager's release.
- **Symptom:** The metadata service failed after the commit. The retry added a second version of the step, and `retain_count=2` deleted the only older one.
- **Cause:** Any error of `wait` marked the save as failed, also one of the retention or of the open that describes the version.
- **Fix:** The manager records the save whose version it has seen, and does not repeat that one.
- **Cost:** None.
- **Test:** `test_publish_step_does_not_repeat_a_save_whose_description_failed`.
