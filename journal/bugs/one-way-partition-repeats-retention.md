# A superseded retention setting applied again

- **Found by:** a model-run tester.
- **Symptom:** A metadata node that was cut off for 3.5 s applied `--keep 1` after the client had failed over
  and set `--keep all`. Versions were deleted.
- **Cause:** A duplicate was recognized only while its request id was that of the newest setting.
- **Fix:** The client reads the retention's sequence number, and the request applies only to that number.
  After a mismatch, the source record of the next number shows whether this request was applied. If it was
  not, the client reads again. A pending setting is completed before the next, so each number has a record.
  Repeating after every mismatch was rejected, because a retry after a lost reply would then apply twice.
- **Cost:** One more request for each setting. Clients of the previous release send no number and keep the old
  behavior.
- **Test:** `LateDuplicateTest.RetentionDoesNotReplaceALaterSetting` and `RetriedRetentionTakesEffectOnce`.
