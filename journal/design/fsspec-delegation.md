# Which transaction a task works for

[fsspec-one-writer.md](fsspec-one-writer.md) has since replaced the wrappers of threads, thread pools and the event loop.

Five bugs had one cause. A write or `close` ran in another thread or process than the code that had requested it, and its outcome
depended on the requester: whether that was in a transaction, in a signal handler, or handling an exception.

| Option | Result |
|---|---|
| Remember the threads that have written for a transaction | The first attempt. It misses a queued task, and refuses a pool's thread for later tasks |
| Give workers a token when they start | The first attempt for processes. It misses a running pool, and disables a pool that starts on first use |
| Read the pools' queues and task ids at a transaction's start and end | Not built. It needs private fields, and takes another thread's tasks for the transaction's, so Lightning's save would refuse unrelated writes at random |
| Inspect the main thread's stack from zarr's threads | Not built. The chunks of an interrupted assignment would count as the handler's, and escape the rollback |
| Wrap the signal handlers during a transaction | Not built. It replaces native handlers, and misses one that is installed meanwhile |
| **Wrap the functions that hand work over** | Chosen. The submitter's state is captured in the submitter, so it is exact |

The wrapped functions are `Thread.start`, `Process.start`, `Future.add_done_callback`, the event loop's `create_task`, `call_soon` and `call_at`,
`asyncio.run_coroutine_threadsafe`, `submit` of both executors, and the submitting methods of
the pools of `multiprocessing` and `multiprocess`. A process that only reads wraps nothing. A pool's task is passed on unchanged
unless its submitter has such state.

The price is a change to the standard library's classes. Work that passes through a program's own queue still has no submitter, so
the first option remains for it, which leaves [a `close`](../bugs/queue-consumer-commits-truncated-file.md) and
[a rollback](../bugs/queue-consumer-escapes-rollback.md) open. pyarrow's threads have none either: they count as a handler's while that is blocked in pyarrow.
