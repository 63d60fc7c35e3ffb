# A pool of one thread can write two values of two reads

- **Found by** the model-run tester `tconflicts`.
- **Symptom.** One submitter's two reads and two derived writes all succeed, and the second write erases the first.
- **Cause.** They are one caller, so that [a single I/O thread](bug-single-io-thread-cannot-save-twice.md) can load a file and
  save it repeatedly.
- **Status.** Open: the calls of both programs are equal, as they are without a pool.
- **Test.** `test_single_io_thread_loses_no_update` in `test_fsspec_read_tracking.py`, expected to fail.
