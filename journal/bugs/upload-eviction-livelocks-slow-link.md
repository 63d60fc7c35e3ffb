# Uploads behind a saturated link evicted each other

- **Found by:** a model-run tester.
- **Symptom:** With 4 write slots and a link of 400 kB/s, at least 6 of 8 publishes failed.
- **Cause:** The first [fix for paused publishers](paused-publishers-block-publishes.md) saw progress only in whole parts, and
  evicted every upload after 0.5 s without one.
- **Fix:** Any byte on the connection is progress, and an upload that has something to lose needs 10 s of silence.
- **Cost:** Paused publishers can delay another by 10 s.
- **Test:** `test_shared_source.py::test_slow_upload_keeps_its_slot`.
