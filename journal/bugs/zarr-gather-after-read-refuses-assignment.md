# A zarr assignment is refused after gathered assignments

- **Found by** a model-run tester.
- **Symptom.** A coroutine reads an `AsyncArray`, awaits a `gather` of assignments, and gets `ConflictError` when it assigns
  a constant.
- **Cause.** Each gathered task is a separate submitter, and the constant may derive from the parent's read.
- **Fix.** Open. The store cannot distinguish a constant from a derived value. A repeated assignment succeeds.
- **Test.** `test_constant_assignment_after_gathered_assignments` in `test_fsspec_read_tracking.py`.
- **Closed.** A refusal by design of [one writer for each file](../design/fsspec-one-writer.md). The remedy is now one transaction for each assignment.
