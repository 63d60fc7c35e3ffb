# Tasks that shared a zarr chunk lost assignments

- **Found by** a model-run tester.
- **Symptom.** Concurrent `AsyncArray.setitem` calls erased each other's elements.
- **Cause.** zarr reads and writes a chunk in different subtasks.
- **Fix.** A subtask's callbacks lead through `asyncio.gather` to the program's task and call.
- **Cost.** It depends on asyncio's private `_callbacks`, and on zarr's default `async.concurrency` limit and codec pipeline.
- **Test.** `test_async_zarr_tasks_lose_no_assignment` in `test_fsspec_read_tracking.py`.
