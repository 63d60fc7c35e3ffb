# Failed and concurrent fsspec writes

[fsspec-one-writer.md](fsspec-one-writer.md) has since replaced its rules for reads.

This replaces the backup directory and the commit after an exception in [fsspec-writes.md](fsspec-writes.md).

## Problem

With default settings and no error:

- An exception in `with fsspec.open(...)` replaced a good file with a prefix.
- A gzip file's `close` succeeded although its commit failed, since the commit ran in a finalizer.
- An open zarr array rewrote a chunk from its old view, and erased another process's elements.
- A write by URL survived the rollback of the surrounding transaction.
- A dead job's delayed shard commit mixed two checkpoints. The backup directory did not help.

Only the chosen options below were built. The others were rejected by reading the libraries' source.

## Which close commits

`OpenFile.__exit__`, `TextIOWrapper.__exit__` and pandas all drop the exception and call `close`.

| Option | Result |
|---|---|
| Patch fsspec's `OpenFile` | Misses pandas, and changes other file systems |
| Discard if `sys.exception()` is set | Loses a crash report that an `except` block writes |
| Discard silently if it differs from the one at `open` | `except Error: file.close()` returns, and the file is lost |
| **Discard, and raise that exception again with a note** | Chosen. In `with` and `finally` nothing else changes. In `except`, `close` fails visibly |

The price is the case that had been the reason against it: a log that stays open during a crash is
discarded. A finalizer cannot tell `torch.save(state, fs.open(...))` from its failure, and cannot raise, so
it now discards and warns. That warning appears on a program's first run; a truncated file appeared rarely
and silently. A text wrapper's finalizer calls `close`, which matters when `open_files` stops closing at
the first exception. CPython announces it through `_dealloc_warn`.

`simplecache::` opens the remote file only after the exception, which looks like a crash report.

| Option | Result |
|---|---|
| Document it | The first attempt. The prefix still replaced the good file |
| Refuse `put` during any exception | Refuses crash reports, and the layer still appends to and rewrites stale copies |
| **Refuse a `put` that the caching layer calls, and delete its local copy** | Chosen. The layer has no hook and passes no argument of its own, so only the call stack identifies it. Left in place, the copy would be served to the next read |

## What a write expects

The service checks a key from the draft's beginning. The read is earlier.

| Option | Result |
|---|---|
| Resolve `latest` for each read | Narrows the window, and costs a round trip for each chunk |
| Expect the instance's pinned version | The view moves with each write of the process, and zarr writes chunks in parallel. Also misses `read_csv(URL)` and `to_csv(URL)`, which use two instances |
| One read set for the process | A second thread's read hides the first one's stale read |
| **A read set for the instance, one for its creator's context and one for the caller's** | Chosen. zarr's threads inherit the context. pyarrow's do not, but use an instance that the caller created |
| Bound the sets by plain eviction | A forgotten read is a lost update |
| No bound | The first attempt: 403 bytes for each distinct file, or 13 GB for a version of 32 million |
| Keep the oldest version that was read, pinned | A thread would hold a version until it exits, and a change that is later reverted hides a stale read |
| Evict, and keep the number of the evicted reads' version | The second attempt. A later write compares the file in that version. With several versions, or a deleted one, it conflicts until the file is read again. Reading 20,000 and 200,000 files peaked at 10.4 and 12.6 MB. It had to allow every creation, so a write brought back a file that another process had removed |
| The same, and a 64-bit hash of each evicted file | The third attempt, which [two hashes for every file](../measurements/write-and-upgrade-check.md#writes) replaced. Files that were never read no longer conflict, and the set of written files is gone. Memory grows by 8 bytes a file. A Bloom filter would be bounded, but refuses new files at random, and all of them once it is full |

Old and new alternately, three runs each, at a load average of 37 to 46 on 32 cores, 1,000-byte files:

| Client CPU time | Before | After |
|---|---|---|
| One version a file | 1.9 to 2.1 ms | 2.3 to 2.5 ms |
| A file in a transaction of 10,000 | 0.09 to 0.28 ms | 0.09 to 0.20 ms |
| Cached `cat_file` | 11 to 17 µs | 18 to 27 µs |
| Memory for each remembered read | 0 | 403 bytes |

A transaction is a context variable for the same reason. Lightning's own transaction nests in it.

## Distributed checkpoints

Ranks share no identifier of a save, so a save by URL cannot be one commit.

| Option | Result |
|---|---|
| Refuse every shard beside metadata | A file-by-file copy writes `.metadata` first, and `rsync` ignores errors |
| Refuse to replace a shard that has metadata | The first attempt, which let a restarted job overwrite the leftovers of its killed save. Two live jobs interleaved their shards |
| **Never replace a shard** | Chosen, and shorter. A save reaches its rename only if it created every shard. A restarted job must remove the leftovers, or use another name |

Three details remained. PyTorch removes a shard whose write raised, which may by then be another job's, so
opening a shard counts as reading its absence. With `use_collectives=False`, two jobs can each win some
ranks, so that mode is refused. The metadata's rename expects its shards to be unchanged.

That rule assumed that shards stay. After a removal, rollback or replacement of the dataset during a save, the save
succeeded without its shards (8 of 8 tests). A delayed coordinator also added its metadata to its successor's shards,
and replaced the metadata of the successor's finished checkpoint (2 of 2).

| Option | Result |
|---|---|
| Require that the shards named in the metadata exist | Accepts the successor's shards |
| Require the coordinator's own shard | The directory can be removed after another rank's shard and before the coordinator's |
| Search the versions since the save began for a removal | Retention deletes them |
| **A marker with the save's id, committed before the first collective, and the existence of the shards** | Chosen; the others were not built. It costs one more partial version a save. PyTorch removes `.metadata` before its rename, so each of its last three commits requires the marker. The id, the rank and the shards' names come from the call stack, since the writer passes none of them |

The marker proves nothing about a single shard that is removed by itself and then created by another job's delayed rank.

With a new directory for each save, 40 of 40 saves beside a concurrent mirror loaded correctly, and
shard commits that a paused metadata node delayed changed nothing.

Which commit makes a version complete:

| Option | Result |
|---|---|
| Every transaction and `mv` | The first attempt. A job removed its only checkpoint and was killed, and an unrelated transaction then expired the last version that had it |
| None: inherit the flag | Every Lightning save is partial after the first log line |
| **Those that store a `*.ckpt` or `.metadata`. Removing one is partial, and the rest inherit** | Chosen. The price: other formats no longer mark an end by a rename |

## Lightning

With `save_last`, a step is a transaction, a removal and another transaction, so `--keep 3` kept two steps.
Treating `last.ckpt` as partial by name fails when a monitored metric does not improve and it is the only
save. Counting only transactions that add a key leaves overwritten data unprotected. From the second save
on, both files have the same bytes, so a transaction that repeats the previous one's only file is partial.

`CSVLogger` requires `isdir` after `makedirs`, on another instance. A stored marker would cost a version for
each call, so the process remembers its directories. fsspec's suites now run in their mode for file systems
with empty directories.

The sharded strategies convert the URL to a `Path` before any of our code sees it. An example strategy
saves through `CheckpointWriter` instead. To refuse the stock strategies:

| Option | Result |
|---|---|
| A callback from the `callbacks_factory` entry point | Every `Trainer` of the environment imports Tidepool, logs a line and gains a callback |
| The same, only if the file system is already imported | Misses `default_root_dir=URL`, which is resolved later |
| **When `ModelCheckpoint.setup` creates our file system, read its `trainer` argument from the stack** | Chosen. Programs without a `tidepool://` URL run none of it. It depends on that hook's name and signature, which a test checks |

A direct `trainer.save_checkpoint(URL)` calls neither a file system nor a callback that sees the path.

Once the loader needed the entry point anyway, its callback replaced that use of the stack. No hook receives the path of a
direct save, and these strategies bypass `CheckpointIO`, so `setup` wraps the public `save_checkpoint` of the trainer's own
strategy object. A subclass that overrides the method is trusted, even if it calls the stock one.

## Hand-offs between threads

Through one instance, thread A read a file, C changed it, and B wrote a value from A's read. C's write had replaced the
instance's expectation, and B had none. Only the chosen option was built.

| Option | Result |
|---|---|
| A write does not update the instance's expectation | Any later read still hides A's |
| Every write expects every caller's last read | One idle reader blocks all retry loops, and pyarrow's threads never repeat a read |
| A caller's own blind write permits its next one | A single writer thread loses the updates of its readers |
| **A caller that has not read the file expects every other caller's last read, except those that their caller has followed by a write** | Chosen. A count and a sum of fingerprints for each file replace a list of callers, which would grow with each short-lived task |

Of 24 new or changed cases, 22 fail without the rule, among them the seeded history of hand-offs. One old test asserted the
fault: after a read by the creator, two workers each replaced the file. The second is now refused.

Two cases remain, because their calls equal those of correct programs. A thread that has read the current content can
write an older value, which looks like a retry. zarr makes each call in a new task, so two threads that share an array and
a chunk look like one thread's successive assignments. Keys below zarr metadata therefore expect only the last read.

An independent check then lost updates in 3 of 11 patterns: 1 of 104, 3 of 124 and 15 of 126. One is the first case above, in a thread pool. In the
second, the reader reads again before another thread writes its earlier value. In the third, two threads read and write by URL, and so
share no instance. Keeping a repeated read in the totals refuses the second, but also the three tested retries in which a reader reads
again and hands over the new value. The calls are the same, so it was not kept. An exact rule must tie a write to one read: an instance would expect
its first read of a file, and every retry would need a new instance. The next section builds on that.

## The first read

A write expects the first unended read of its file. The scope is the instance if it has read the file, and otherwise the process. Each scope
has one record for each file in total and one for each caller, in place of the counts and sums above. A caller is a thread, a task or an
executor's work item, so two jobs on one pool thread conflict. zarr's and pyarrow's threads act for the instance's creator.

The pure rule, in which nothing ends a read, would refuse every retry loop, and a process that writes by URL could never recover. The first
version therefore let four events end a read:

| Event | The program that needs it | The loss with the same calls |
|---|---|---|
| The reader writes the file | Read once, save repeatedly | It writes a second value derived from the first read |
| The caller reads again after a conflict | A retry loop | It writes a value from before the conflict |
| By URL: any caller writes after the only read | Resume in the main thread, save in a new thread each time | A blind write between a hand-off's read and its write |
| The writer has read the current content, which this process wrote | Threads that modify a file under a lock, beside an idle reader | It writes another thread's older value |

For the second row, refusing a retry that writes the same bytes as the refused attempt was considered and not built. A correct retry that stores a constant,
such as a status, makes the same calls with the same bytes, and could then never succeed.

## Narrowing those events

**The strict rule was built and rejected.** The commit "Require a new scope for the retry of an fsspec write" has it, and the next one, "Let a
refused fsspec writer retry in its own scope", removes it. No conflict ended a read. A retry had to read and write in a new instance, transaction,
draft or zarr array, and any other retry raised `InvalidArgumentError`. It refused the value from before a conflict, and in 300 random programs
each remedy worked. But it broke the retry loop that every manual has recommended, at its first conflict, and one lost race made a file
unwritable by URL. A program that writes its old value after the error has told it not to can also carry that value into a new scope.

Two findings from it may be of use. A transaction must not replace earlier reads without a preceding conflict, or one that backs a file up and then
writes an older value loses an update. And zarr's read of a partial chunk differs from the program's reads only by its call stack.

These parts were kept:

| Event | Now | Newly refused, although correct | Remedy |
|---|---|---|---|
| A read after a conflict | It counts only for the caller that received the conflict, and for those that start afterwards. Any conflict in the dataset had counted for all | A thread's first write beside an idle, outdated reader | Read again and repeat |
| By URL, any caller's write | The next writer without a read must have been submitted after that write, so `pool.map` or `gather` over one read is refused | Concurrent threads that save one state under a lock, after a load. A timer that starts its successor before it saves | Read the file in the thread that saves it |
| A write by the only thread of a pool | [One write for several reads](../bugs/one-thread-pool-loses-update.md), by URL too | Two loads, and then periodic saves | The same |
| A second read in a transaction or draft | It hides no other thread's change | A thread reads, lets another write, reads again and writes | One new instance for the last two |

Applying the order of submission to writers that have read the current content was built too. It refuses a pool that appends to a table under a lock,
after the main thread has read that table to resume. That is an ordinary pandas program, so it was not kept.

### What no rule can separate

A file system sees only calls and opaque bytes. Each row is one sequence of calls, for which either both programs pass or neither does.
`R` is a read, `W` a write, and `X` another writer's change.

| Calls | The correct program | The stale write | Outcome |
|---|---|---|---|
| `R W X R W` | Jobs take turns appending to a table with pandas | The last value derives from the first read | Passes |
| `R W W`, in one thread or in threads that it runs in turn | Resume, and save repeatedly | Both values derive from the read | Passes. It can erase only the program's own, earlier write |
| `R X R W` through one zarr array, where `X` is another thread's assignment | A job inspects an array, fills it in a pool, and then scales it | The value derives from the first read | Passes |
| `R X W` with a conflict, then `R W` | The manual's retry | The value is from before the conflict | Passes |
| `R`, then `R W` in each of several threads | Threads append under a lock, beside an idle reader | A value derives from the idle reader's | Passes |
| `R X R W` | [Poll a file, then write it](../bugs/polled-file-cannot-be-changed.md) | The value derives from the first read | Refused |
| `R R W W` in four work items | [Two loads, then periodic saves](../bugs/io-thread-refuses-periodic-saves.md) | Each value derives from its own read | Refused |
| `R X W` on a zarr chunk | [Assign a constant](../bugs/zarr-gather-after-read-refuses-assignment.md) | Assign the element plus one | Refused |

Those that pass are ordinary pandas, Lightning and zarr programs, or the documented retry. One new instance for each
read and its write is exact in all of them. Comparing bytes separates no row: a constant can equal a derived value, and chunks are compressed.

### Whether the tests can fail

The 168 cases of `test_fsspec_conflicts.py` and `test_fsspec_read_tracking.py` ran against other packages:

| Package | Cases that fail |
|---|--:|
| e71df29 | 55 |
| No check of reads | 120 |
| No write ends a read, and no earlier version may be restored | 41 |
| No exemption for a new instance, a removal or a lookup, and no refusal of a cache's upload | 26 |

Two tests passed without the code that they were written for. Concurrent increments conflicted only because their writes overlapped, and the
transaction without disk space could raise before its commit. Both now fail without it. `test_overlapping_appends` has the
service's conflict, and fails without `CheckUnchanged` for written keys in `commit_validation.cc`. The second attempt of
`test_constant_assignment_after_gathered_assignments` was never seen to fail.

## The call stack

| Use | Replacement |
|---|---|
| Sharded Lightning strategies | The callback |
| A load of `latest` by several ranks | The key and the process group's size. This also refuses a load by one rank alone |
| A caching layer's `put` | None. A rule on the hashed local name misses `same_names=True` |
| A save's marker | None. The metadata has the save's id, but the marker must precede every shard. Until then PyTorch calls only `makedirs` and `exists`, on every rank, as a program that looks for a checkpoint does |

## Size

The adapter grew from 953 to about 1,500 lines. Removing the backup and the numbered globs saved less than
the read sets, transactions by URL, directories, listing refresh and refusals added.
