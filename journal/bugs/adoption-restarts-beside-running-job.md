# The adoption never finished beside a job with a retention

- **Found by:** a model-run test of the [content audit](adoption-ignores-wrong-bytes.md), which caused it.
- **Symptom:** `gc --adopt` read for a long time and then failed with "version N was collected meanwhile", in every attempt.
- **Cause:** It read the states of all datasets once. The reads outlasted the versions of a running job, and the retry discarded all that had been verified.
- **Fix:** A dataset's state is read when its audit begins. If the audit fails and a version has been collected since, it continues with the current versions, and omits the blocks that it has verified.
- **Rejected:** A fresh state alone, because the job's own versions can reference a large inherited base. Skipping a collected version, because its successors were compared with it and share its data.
- **Cost:** One catalog read for each dataset. After three attempts that verify nothing new, the error is returned, so a version must still outlast the walk of the manifests.
- **Tests:** `AdoptionWithRunningJobTest`.
