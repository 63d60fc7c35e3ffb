# A pool of one thread can write two values of two reads

- **Found by** a model-run tester.
- **Symptom.** One submitter's two reads and two derived writes all succeed, and the second write erases the first.
- **Cause.** They are one caller, so that [a single I/O thread](single-io-thread-cannot-save-twice.md) can load a file and
  save it repeatedly.
- **Fix.** After reads by several work items, through any instances, only one work item may write without reading again.
- **Cost.** An I/O thread that loads a file twice must read it again before its second save.
- **Test.** `test_work_items_of_one_thread_conflict` in `test_fsspec_conflicts.py`.
