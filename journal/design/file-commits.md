# Only the opener commits a file

## Problem

`close` must not commit the prefix of a failed writer, but wrappers and `finally` blocks call it after an exception too. Commit 1f1213b
passed each exception on to the threads, tasks and callbacks that its handler started, through wrappers of the standard library. Each fix
made another case wrong:

| Case | Result in 1f1213b |
|---|---|
| [A queue's consumer closes the file](../bugs/queue-consumer-commits-truncated-file.md) | The prefix was committed, since a queue names no submitter |
| [A failed job's callback submits other jobs](../bugs/failed-job-discards-files-of-later-jobs.md) | Their complete files were discarded |
| [A handler raises its exception again](../bugs/raised-again-exception-commits-prefix.md) | The prefix was committed, to spare [reports](../bugs/shared-exception-discards-complete-file.md) |

## Decision

Only the opener's explicit `close` commits, and only if it handles no exception that was raised, or raised again, since `open`. Another
writer's `close` raises and leaves the file open. Nothing is passed between threads, so `_write_failures.py` has 101 lines instead of 210.
pyarrow's threads are exempt, because its dataset writer opens and closes a file in different ones.

| Question | First attempt | Why it lost | Now |
|---|---|---|---|
| What is a writer? | A thread, a task or a pool's work item | An event loop callback then counts as its thread, so `loop.call_soon(file.close)` in a handler would commit a prefix that 1f1213b discarded | Each callback is a writer too |
| What is "raised again"? | The traceback has changed, or `OpenFile.__exit__` is a caller | A bare `raise` keeps the traceback, so `contextlib.closing` and an exit handler would still commit | The traceback has changed, or the exception has a new receiver: an `__exit__`, a hook, a callback or the program's exit |
| Which error refuses a `close`? | `ConflictError` | A retry loop would never end | `InvalidArgumentError` |

The text file keeps its own `__exit__`, since the native one has no frame that could receive the exception.

## Cost

- `close` after `await to_thread(open)` raises, as does any other hand-over of an open file.
- A handler's complete report is discarded, with an error, if any thread raises its exception again before the `close`.

## What remains

| Case | Why | Control in `test_file_controls.py` |
|---|---|---|
| [A pyarrow stream's destructor](../bugs/arrow-stream-destructor-commits-prefix.md) in a native call commits a prefix | A successful `write_csv` makes the same calls | Local files and s3fs store the prefix |
| A handler opens a file, has a bare `raise` in the same function, and closes the file in `finally` or by a native wrapper's `with` | The exception, its traceback and the callers equal those of a handler that closes its report. Only a trace of every `raise` in the process would differ | The same |
| [A file that is never closed](../bugs/closed-zip-archive-is-discarded.md#what-remains) is discarded | A failed writer makes the same calls | Local files and s3fs commit it, and so store a failed writer's prefix |

[Retention](partial-version-retention.md) keeps the content before each such commit.

## Each way to close a file

| The file is | Result |
|---|---|
| Closed during an exception that was raised, or raised again, since `open`: in `with`, `finally`, `except`, `sys.excepthook` or an exit handler | It is discarded, and `close` raises that exception. A handler closes its report before it raises again |
| Closed by another writer than its opener | `InvalidArgumentError`, and it stays open. pyarrow's own threads are exempt |
| Never closed, or closed only by a finalizer, as of an unclosed `ParquetWriter` | It is discarded with a warning |

An archive of `fsspec.filesystem("zip", fo=URL, mode="w")` is committed by its `close`. If `fo` is an open file, close that afterwards.
With `fsspec.open("zip://MEMBER::tidepool://...", "wb", zip={"mode": "w"})`, closing the member commits the archive. Other writes by such a
chained URL, as by `get_mapper` or `to_parquet`, are refused, because only a finalizer would close the archive.
