# One writer for each file that was read

This replaces the rules of [fsspec-conflicts.md](fsspec-conflicts.md) from "What a write expects" on, and the wrappers of threads in
[fsspec-delegation.md](fsspec-delegation.md).

## Problem

No call shows which read a written value derives from. The read sets guessed it from four events that ended a read, and each event had a
losing program with the same calls as the correct one. Three such losses were open, each with an expected failure, and every fix had added
a table: 1,210 lines, and wrappers of `Thread.start`, both thread pools, futures and the event loop. A queue consumer escaped a rollback for
the same reason: no call names the transaction that it works for.

## Options

| Option | Result |
|---|---|
| Replace a file only in a transaction | Measured on a prototype: 13 of 18 ordinary programs fail, among them a pandas rerun, zarr and `CSVLogger` |
| The last writer wins, and retention keeps the old version | Not built. Lost updates that were refused become silent |
| Let no conflict end a read, and keep the other events | Built earlier, and rejected because it breaks the documented retry loop |
| **Once a scope has read a file, one writer may change it, and nothing resets that** | Chosen. It breaks the same loop. That loop and the stale write make the same calls, so one must be refused |

A remedy must exist, so the newest scope that has read the file decides. After a rollback, an instance accepts only the transaction's
owner, and any writer in its own new transaction. That needs no knowledge of submitters.

## What the prototype lost

Its first version passed the ordinary programs and twelve random histories, and made nine tests lose data without an error.

| Loss | Tests | Fix |
|---|--:|---|
| Several jobs pass through one pool thread, which was one writer | 5 | Each work item is a writer. The existing search for `_WorkItem.run` identifies it, so no pool is wrapped |
| A worker hands the result of `exists` to another | 2 | A failed lookup is a record of the scope. Only its single caller can end it, so polling for a file works |
| A signal handler assigns to a zarr array, which joins the interrupted transaction | 2 | The remaining wrapper passes that transaction on |

Reading the prototype against its own claim found more, none of which was run against it. Each has a test now.

| Fault | Fix |
|---|---|
| A write in a new scope also reset the process's record, so a value from before another process's change was accepted afterwards | Only the scopes that allow a change record it |
| The first read was assumed to be the oldest. A zarr array's pinned view returns older content later | Reads that disagree make the record match nothing |
| Every coroutine from `run_coroutine_threadsafe` shared its submitter's identity with all its tasks | Only zarr's and fsspec's blocking runners do |
| Shared records held uncommitted states, which needed an undo log and an abort hook, and refused a signal handler's save of the same file | A draft keeps its records apart, and applies them at its commit |
| A thread that a signal handler waits for joined the interrupted transaction | Another thread's change waits a second for the handler to return, and is then refused |
| An array kept outdated metadata while the same thread changed it through another array | The instance remembers the metadata that it saw last, which is also what a pickle needs |
| Two pool jobs wrote values from `latest` to a draft without a base | The first change there binds the file to its writer |

Safety by work items has a price. Lightning's `AsyncCheckpointIO` saves in a new work item each time, so after a resume from `last.ckpt`
its second save would be refused. Those items read nothing and run in order, so they belong to the main thread. Merging the items of any
one-thread pool was rejected: that is the first loss above. A program's own pool must read the file in each save's transaction.

Three false refusals would have blocked a sole writer for the life of the process, and have exemptions that erase nothing:

- A monitor's first read is concurrent with a write, or the writer alternates between instances. The process remembers each file's last
  change, which that writer may replace.
- An array is removed and then filled by a pool. A removal leaves the name to any one writer in the process's scope.
- A resumed job's own commit makes retention delete the version that dates the file. The last 1,024 numbered reads are resolved first.

## Wrong guesses

- A shard's expected absence, which protects it from PyTorch's cleanup, was first stored in the process's scope. Another save in the same
  process then ended it, and the cleanup removed that save's shard. It now belongs to the instance.
- The first version took a preview at each attempt to commit a named draft. A finished writer has none, so a repeated commit failed.
  It also took two for each checked write, each of which uploads the buffered data.

## What an independent test found

The first version of the rule misidentified three writers, and each lost data. `test_fsspec_writers.py` has 16 cases that fail on it.

| Wrong guess | Loss | Correction |
|---|---|---|
| pyarrow's threads work for the instance's creator | A pool job's `write_dataset` counted as the main thread's, which then erased it. A queued one committed after a rollback | They work for the only writer that waits in `write_dataset` or `copy_files` for that instance, and otherwise for a new writer |
| Every thread without a `threading.Thread` is pyarrow's | An embedding server's threads were one writer, and could close each other's files | A thread is pyarrow's only if it has entered Python through pyarrow's handler or a `close` |
| Only `ThreadPoolExecutor` has jobs | A `ThreadPool` job erased another's update, and committed the prefix of a failed submitter | Each job is a writer. The items in one chunk of `map` are one job, since the pool runs them as one call |

| Option for pyarrow's threads | Result |
|---|---|
| Each callback is a new writer | Not built. It is safe, but refuses a second `write_dataset` after a read, and one with `delete_matching` after its removal |
| The creator, until another writer uses the instance | Not built. With `overwrite_or_ignore`, a trace showed no call of the file system in the caller's thread |
| A wrapper of `write_dataset` | Not built. It misses the call that imports the adapter, and a name that was imported earlier |
| **Search the other threads for the waiting call** | Chosen. Signal detection and `copy_files` already search them. If pyarrow renames a function, the result is a refusal |

The rule also refused two ordinary zarr programs, with no practical remedy: background saves with `mode="w"`, and the removal of an array
that a pool had filled. Written metadata and the read of a partial chunk bind a file to a job, although the program has read nothing.
18 cases of `test_fsspec_zarr_overwrites.py` failed.

| Option | Result |
|---|---|
| Written metadata is no read | Not built. An attribute of a created array could erase another process's change, and the chunks stay refused |
| A directory's listing is a read of its files | Not built. A program that has processed a file would remove another process's newer one |
| **The removal of a whole array ignores the scope's other writers, unless the remover may be a reader** | Chosen. A record keeps the range of its readers' ids, which adds 6 bytes (8 exceeded the tested 80 bytes for each file, at 80.3). Another process's change is still refused |

That is the one exception to the rule: if one writer reads an array and a second changes it, a third may remove it, as at 1f1213b.

A process that another thread started during a transaction wrote outside it. Every open transaction now gives its token to each new
process, whichever thread starts it. The price is a refusal of an unrelated process that writes the same dataset before the commit, or after a rollback.

## Other event loops and visitors

A second model-run test found three faults in those corrections.

| Wrong guess | Result | Correction |
|---|---|---|
| A draft's copy of a record has all its readers | The commit dropped a thread that had read meanwhile, whose array removal then erased the commit | The commit merges the two ranges |
| Every loop runs its tasks below `Handle._run` | Under uvloop, all tasks' pyarrow writes were the thread's, and all callbacks were one writer | The search matches the running tasks' coroutine frames. Each change of an unidentified callback is a new writer's |
| pyarrow enters Python only through its handler or a `close` | Each call of a `file_visitor` was a new writer, so a manifest's second update was refused | A native thread that has entered the visitor of exactly one waiting call, with a `WrittenFile`, belongs to that caller |

Three options were rejected without being built. Treating every coroutine frame as an unknown task would refuse a second `write_dataset` in IPython, which runs
cells in a coroutine. Matching a visitor by the instance that it writes to would attribute it to another caller of that instance. Making each call of a uvloop
callback a new opener would refuse every `close` there.

Callbacks without a `Handle` could still close each other's files, because the loop was their opener. The opener is now the callback's `Context`: `ContextVar.reset`
rejects a token in any other one, including a copy. The guess that this is exact was wrong. In uvloop 0.22.1 it separated `call_soon` and `call_later` callbacks,
but one protocol's `connection_made`, `data_received`, `eof_received` and `connection_lost` shared a `Context`, as did one reader's calls. So the identity also expires,
through a `call_soon` at its first use. Each change remains a new writer's.

Two expected failures in `test_fsspec_writers.py` remain, each with a control (`test_local_file_system_*`) in which local files lose the same data:

- Callbacks that share a `Context` and run before the expiry are one opener. The loop reports no boundary between them.
- If no `asyncio.Runner` runs the loop, the callbacks' pyarrow writes are the thread's. pyarrow's threads can read neither the caller's `Context` nor its running loop.

A scheduler other than asyncio is one writer, like a queue's consumer. The tests use a loop without `Handle._run`, since uvloop is no dependency.

## Memory

The prototype stored a Python object for each file. Records are again packed into hash buckets, in 57 bytes when this was measured, and now in 63. Growth of the anonymous resident
memory for each file, after `cat_file` of 500,000 empty files, in three runs of each, on a busy machine:

| Instance | 1f1213b | Now | CPU time at 1f1213b | Now |
|---|--:|--:|--:|--:|
| From `fsspec.filesystem` | 304 to 319 bytes | 161 to 178 bytes | 83 to 97 µs | 53 to 62 µs |
| From a URL | 324 to 330 bytes | 98 bytes | 84 to 94 µs | 48 to 50 µs |

The excess over the records was not profiled. The buckets grow by reallocation.

## What remains

| Program | Why no rule separates it |
|---|---|
| One writer stores two values from one read, and erases the first | A job that resumes and then saves twice makes the same calls. Local files and s3fs do the same |
| A value is carried into a new scope that reads the file, as zarr does for a partial chunk | The remedy makes the same calls. At 1f1213b a transaction was no scope, so this was refused there |
| One writer reads a zarr array, a second changes it, and a third overwrites it with the first one's values | A job that validates an array in a pool and then overwrites it with new values makes the same calls. 1f1213b loses the update too |
| Another process restores exactly the content that a scope expects | States are fingerprints of content. The write erases only that content |
| Another thread writes by URL for a transaction, or an earlier thread submits a process pool's task for it | It is outside the transaction. `test_process_pool_serves_another_thread_during_a_transaction` is an unrelated thread with the same calls |
| A queue's consumer, or one chunk of `ThreadPool.map`, stores two values from one read | It is one writer, as in the first row |

The second row's two histories, where `array[0]` is 0 at first:

| Step | Remedy for a constant | Stale value | Calls of the file system |
|---|---|---|---|
| 1 | `assert array[0] == 0` | `value = array[0]` | Read `c/0` |
| 2 | Another thread sets `array[0] = 100` | The same | Read and write `c/0` |
| 3 | In a transaction, `array[0] = 1` | In a transaction, `array[0] = value + 1` | Read `c/0`, and write the same bytes |

zarr receives equal arguments, so even a wrapper of zarr could not separate them. Ignoring zarr's own read in step 3 would refuse both, and with
them the remedy of one transaction for each assignment. The read also looks like any other, unless the adapter inspects zarr's coroutines.
`test_constant_assignment_after_another_threads` shows the remedy, and `test_element_from_before_a_transaction_conflicts` is the expected failure.

## Whether the tests can fail

`test_fsspec_histories.py` lets three threads and another process write values from any earlier read.

| Removed code | Seeds of 8 that fail | Also fails |
|---|--:|---|
| The comparison of writers | 8 | Not run |
| A repeated read keeps the first | 7 | Not run |
| Only the scopes that allow a change record it | 6 | `test_new_scope_does_not_reset_the_process_scope` |
| Reads that disagree match nothing | 0 | `test_later_read_of_an_older_view_conflicts` |
| Work items as writers | Not run | The five tests of one pool thread |
| The exemption of `AsyncCheckpointIO` | Not run | `test_lightning_logs_saves_and_resumes` |

The tests of the blocking runners, of a handler's thread and of an older array also fail without their code.

## The rule in full

- A *writer* is a thread, an asyncio task or callback, or one job of a `ThreadPoolExecutor` or `ThreadPool`, which includes a call of `asyncio.to_thread`.
  zarr's blocking calls and pyarrow's writes belong to their caller, and Lightning's `AsyncCheckpointIO` to the main thread. Concurrent pyarrow writes
  through one instance cannot be told apart, so each of their changes is a new writer's: give each caller its own instance.
  A `file_visitor`'s own calls belong to the caller too, unless concurrent calls share its function. In a callback of a loop such as uvloop's, each change is a new writer's: use a task.
- A *scope* is a transaction, an instance from `fsspec.filesystem`, or the process. An instance from a URL is none, so `read_csv(URL)` and
  `to_csv(URL)` meet in the process. Of the scopes that have read the file, the one that began to read it last decides.

The write is checked only against the new scope's reads, which include zarr's read of a partial chunk, so compute an assigned value there.
A scope's first refusal of a file is a `tidepool.ConflictError`. A retry in that scope cannot succeed, so it raises `InvalidArgumentError`,
which ends such a loop. To replace a file deliberately, or to save it from a new job each time, read it in the new scope
too: `cat_file(path, end=0)` suffices. To resize a zarr array or change its attributes, open it there.

| Access | Rule |
|---|---|
| A write, a removal, also with a directory, or either end of a rename | A change, also in a named draft with `base="latest"` |
| A change of an unread file, mode `x` or mode `a` | Allowed for any writer |
| A removal or rename | Also allowed if its writer was the last to read the file, and read its current content. By URL, any one writer may then reuse the name |
| The removal or rename of a whole zarr array or group, as by `mode="w"` | Also erases the changes of the scope's other writers, unless the remover may have read an older content. It must then read those elements again, as after another process's change |
| A cache hit, or a write or pickle of zarr's metadata | A read |
| `exists` finds no file | A read, until its only caller finds or creates the file in that scope |
| A listing, or a lookup that finds no path | A read of the instance or transaction, with [its own rule](#listings-as-reads) |
| A read by number or name | Only changes since the instance opened that version conflict, so a job can resume from an earlier version or restore it. If another process's retention has deleted that state, the change is refused. A number that came from `latest`, in a listed URL or a `Version` that the program holds, is a read of `latest` |

**After a rollback, an instance accepts changes only from the transaction's owner, or from a writer inside its own new transaction**,
because no call shows which transaction a queued write was meant for. Other threads need a new instance, also in a retry. The asyncio
tasks and zarr calls that the transaction has started are refused through any instance.

| Beside a transaction | Behavior |
|---|---|
| A `multiprocessing` process that any thread starts during it, or a worker that receives its task or instance, as with `num_proc` | Its writes to the transaction's dataset, or to any before the first change, are refused unless the transaction has committed. A pool's tasks are unaffected if they are later, or from another thread that predates the transaction. Let workers write to a new directory beforehand, and rename that in the transaction |
| A signal handler that interrupts it | The handler's files and transactions commit by themselves. Another thread's write in the transaction waits a second for the handler to return, and is then refused, because it may be the handler's |
| A change of a named draft | A rollback cannot undo it, so the draft's commit then raises `ConflictError` |

## Listings as reads

A listing shows an instance's pinned version, and a change applies to the newest one. Nothing compared the two, so a compaction
[removed a file that it had not listed](../bugs/transaction-removes-unlisted-file.md), and pyarrow
[replaced a table that its check had not seen](../bugs/outdated-listing-replaces-table.md).

| Option | Result |
|---|---|
| Record each absent name as `exists` does, also in the process's scope | Not built. That binds a file to one writer for the life of the process, which already refuses correct programs of dask and notebooks |
| Any change of a listed directory refuses the instance's writes there | Not built. Independent writers each list their common directory to find the remaining work |
| Keep the listed version, and compare it at each change | Only in a transaction. A long-lived instance would pin a version for each directory |
| A transaction conflicts with a change of anything that it has listed | Built. It failed `test_transaction_is_one_version`, which globs after its writes while another writer adds a file. That history has a serial order |
| **An instance protects the files that its listing omitted. A transaction also expects its listings from before its first change** | Chosen |

| Scope | Call | Refused |
|---|---|---|
| Instance, also from a URL | `ls`, `find`, `walk`, `glob`, the source of `copy` | Replacing or removing a file that the last listing to cover it omitted. A glob covers only its pattern. A rename erases nothing at its source |
| Instance | `info`, `isdir` or `exists` finds no path | Replacing a file at or below that path. A driver may still remove what its workers have created there |
| Transaction | A listing before its first change | The commit, if the result differs by then |
| Transaction | A lookup that finds no path, before its first change | The commit, if it changes an existing file at or below that path |

An instance keeps the sorted hashes of a listing's entries, for the last 64 patterns of each directory. Its first change below the directory lists that again in the
draft's base, and only the additional entries stay protected. Without that step, a zarr array that was created in an absent directory could never overwrite its workers' chunks.
Removals beside a listed entry have their own comparison, at the first of them, because a compaction writes before it removes.
The chunks of a zarr array have none, because zarr removes a chunk to write the fill value.
A file is exempt once the instance has found it, or the process has read or written its current content.

That protects equal names, but pyarrow's files can have other names than the existing ones. Its two listings of a destination therefore move the instance to the newest version.
The program does not see them, so they [do not supersede its own](../bugs/delete-matching-erases-unlisted-file.md).

Three cases remain:

- A listing after a transaction's first change shows the draft's base, and is not expected. Two such transactions can each miss the other's new file. Neither erases it.
- The service compares keys and prefixes. For a one-level listing with subdirectories, or a glob such as `*.csv`, a prefix would cover other files too, so the
  client compares it with the newest version just before the commit. An entry that is added between the two is missed, and not erased.
- A listing by one URL and a change by another meet only in a transaction.
