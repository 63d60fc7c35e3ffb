# One `recover` recovered twice after a failover

- **Found by:** a model-run test.
- **Symptom:** The metadata node died after the new epoch had begun. The command began another one, which aborted new drafts, and its report omitted the retentions that the first had reset.
- **Cause:** The client could not tell its own epoch from a concurrent recovery's.
- **Fix:** The request has an id, under which the recovery stores its report before the activation. A repetition gets that report. A reset retention that an interrupted attempt has written is reported too.
- **Cost:** One more object for each recovery. A full source omits it, and the call may then recover twice.
- **Test:** `OneCallBeginsOneEpochWhicheverStepFails`.
