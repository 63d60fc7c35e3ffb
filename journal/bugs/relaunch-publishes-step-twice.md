# A relaunch during an upload published the step twice

- **Found by:** A model-run tester, before the manager's release.
- **Symptom:** With `retain_count=2`, both remaining versions were the last step.
- **Cause:** The nodes continue a killed job's upload if the successor restores its snapshot. `publish_step` compared that snapshot only with `latest`.
- **Fix:** Rank 0 first waits while the dataset has a draft of that step. The list of drafts includes one whose commit is not yet visible, or the wait would end too early.
- **Cost:** None. A new durable save would have waited for the same upload.
- **Test:** `test_relaunch_during_the_upload_of_its_step_adds_no_version`.
