# A fast clock hides a change after a read by number

- **Found by** a model-run tester.
- **Symptom.** With a client clock 8 s ahead, a write erases a change made within 8 s after its read of a selected version.
- **Cause.** The read's time is the client's, and publication times are the metadata node's.
- **Fix.** No clock is involved. When an instance opens a version by number or name, it asks for the dataset's highest number, and a
  write may replace the changes up to that one. Pickled copies carry the number, so that workers still start during an outage.
  If the request fails, it may replace none. Looking up each file in the latest
  version at once was rejected: a cached read would then need the source, and every reader would pin `latest`.
- **Cost.** One small metadata request for each such open. A change between an instance's open and its read now conflicts.
- **Test.** `test_fast_clock_hides_no_change` and `test_slow_clock_permits_a_restore` in `test_fsspec_read_tracking.py`.
