# A dead job's durable save replaces a later publish

- **Found by:** A model-run tester, before the release of snapshots. **Open.**
- **Symptom:** A job submits a durable save while its host cannot reach the metadata service, and dies. An operator publishes a version without `--checkpoint`. The node returns, the save becomes `latest`, and `--keep 1` deletes the operator's version.
- **Cause:** The upload expects the version that is the latest when the service first hears of the save. Only a foreign checkpoint fences the attempt.
- **Rejected without a build:** Fencing on every foreign version would end a running job whose dataset gets an export or a mark. Failing the first save after one would refuse a save that is submitted an hour later.
- **To try:** Raise the job record's revision with each foreign version or deletion, and let each save report the revision that its rank had seen.
- **Test:** `test_dead_job_does_not_replace_a_later_publish`, an expected failure.
