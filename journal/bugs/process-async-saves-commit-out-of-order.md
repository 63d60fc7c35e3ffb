# Process-based saves committed out of order

**Found by** a model-run tester.

**Symptom.** Of two overlapping saves with `AsyncCheckpointerType.PROCESS`, the older became `latest`, and retention
deleted the newer.

**Cause.** Saves were ordered by joining named threads. These saves race from unnamed threads into one pipe.

**Fix.** Every call waits for the pending process-based save, and such a call also waits for thread-based ones. So does
a call with its own `async_stager`: a reused `DefaultStager` overwrote the buffers from which the earlier save was
writing.

**Cost.** These calls block training while an earlier save is pending.

**Test.** `test_ranks_agree_on_the_step[process_order]` and `test_ranks_agree_on_the_step[shared_stager]`.

Refusing the late commit instead would leave the unsynchronized pipe, and the race to start two checkpoint processes.
