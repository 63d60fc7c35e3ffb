# Workers that need no metadata service

## Problem

A forked or unpickled version took a process pin of its own. At 4,096 hosts with 8 ranks of 8 workers,
each epoch created and released 262,144 pins. With the metadata nodes stopped, a `DataLoader` over a
pinned, cached version produced nothing for its 45 s timeout and logged nothing, and a forked
`read(timeout=2)` had not returned after 40 s. The first use of a forked copy opened it synchronously,
outside the timeout, and even `prefetch` did so, discarding the error after the 10 s of the node and the
30 s of the client.

## Options

These were compared by working through the races. Only the last was built.

| Option | Why not |
|---|---|
| The child inherits the read plan and relies on its parent's pin | The version is collected under a child that outlives its parent |
| The node grants at once and registers the pin in the background | The catalog still pays for every worker |
| The node lists the sharers in its state file | After a lost or old file it adopts the pin from the catalog without them, and releases it with the parent |
| The same, and sharers register again periodically | A paused sharer loses its pin by time |
| After a loss of state, keep pins until every process that could share them has exited | Any long-lived client on the host leaks them |
| A lock on a file beside the node's socket | It is lost if that directory is recreated, and nothing detects that |
| **Each sharer locks one byte of a memfd, and the node reads `/proc/locks`** | Chosen |

The locked offset is a hash of the pin's name. The kernel drops the lock with its process, does not copy
it on `fork`, and shows it to every user in the same or an ancestor PID namespace, which the node needs
anyway. The node stores no sharers at all.

## Design

1. The sharer locks, then asks the node for the plan. The node answers or starts a release on one thread,
   so it either refuses or knows of the lock before the release.
2. Before it releases a pin that may be shared, the node lists the locks. It also lists them at start.
3. The original's holder locks another offset. After a restart the node shares a pin from its state file
   only if that lock exists or the catalog has confirmed the pin, because the file may predate a release.
4. The state file carries the read plans, whose roots have at most 4 KiB.

One read of `/proc/locks` took 23 to 34 ms on an idle file, so it runs on a worker thread and never for
the open of a copy. The kernel resumes each page of the file by line number, so a concurrent unlock can
hide a line. The node takes the union of passes until two are equal, up to eight. This is the one step
that is not atomic: a sharer is missed only if every pass skips its line, after its original has ended.

## Results

| | Before | After |
|---|---|---|
| Second epoch with the metadata nodes stopped | No sample in 45 s | 256 of 256 in 0.3 s |
| Pins of one parent with 64 forked readers | 65, by design | 1, measured |
| First read of those readers, on a busy machine | Not measured | Median 2.5 ms, at most 30 ms |

Sharing alone fixes the first row. Opening on the I/O thread alone makes timeouts hold when no server
answers, and lets concurrent first reads share one open.

## Costs

- A client no longer releases a node's pin at the metadata service when that node is down, because only
  the node knows the sharers. The release waits for the node's return.
- Closing a version that was shared lists the locks: 36 ms in the run above.
- Each open version uses one file descriptor.

## What was wrong

| Guess | Found by | Fix |
|---|---|---|
| A sharer's close needs no request, since the node polls | An API test: the handle of a deleted version still opened after its last close | The close tells the node, which releases at once if the original has ended |
| A release may leave the session when its background task starts | Reading: a share could be granted in between | The pin leaves the session synchronously |
