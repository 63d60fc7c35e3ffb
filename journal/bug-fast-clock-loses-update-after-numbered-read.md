# A fast clock hides a change after a read by number

- **Found by** the model-run tester `tconflicts`.
- **Symptom.** With a client clock 8 s ahead, a write erases a change made within 8 s after its read of a selected version.
- **Cause.** The read's time is the client's, and publication times are the metadata node's.
- **Status.** Open. An exact rule needs the latest number in the reply that opens a version. A separate request would slow every
  such read.
- **Test.** `test_fast_clock_hides_no_change` in `test_fsspec_read_tracking.py`, expected to fail.
