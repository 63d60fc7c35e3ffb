# A job that was preempted after each first version never applied its retention

- **Found by:** A model-run tester, before the manager's release.
- **Cause:** A lower `retain_count` waits for the job's first version, and only a later durable save, `wait` or `close` looked for that.
- **Fix:** Every save does. It tries once for each new version, so an outage of the source delays one save and not all.
- **Cost:** That save waits for the setting's record.
- **Test:** `test_plain_save_applies_the_retention`.
