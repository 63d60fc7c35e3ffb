# A constant zarr assignment is refused after a read

- **Found by** a model-run tester.
- **Symptom.** A thread reads a chunk, the chunk is written, and the thread's next assignment raises `ConflictError`.
- **Cause.** The value may derive from the read.
- **Fix.** A write by the same thread, through any array, does not conflict. After another thread's write the refusal stays,
  because the calls equal those of a lost increment. Repeating the assignment works.
- **Cost.** None.
- **Test.** `test_one_thread_assigns_through_two_zarr_arrays` and the expected failure
  `test_constant_assignment_after_another_threads` in `test_fsspec_read_tracking.py`.
- **Closed.** The expected failure is a refusal by design of [one writer for each file](../design/fsspec-one-writer.md). The remedy is one transaction for each assignment.
