# Resuming a copying import

## Problem

The resume file held only checksums. That suffices for an object that stays in place, but an interrupted copy
started again from nothing. A copy's blobs belong to a draft attempt, and collection deletes them once that
attempt is fenced or abandoned.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Reference the old attempt's blobs from a new attempt | Unsafe: nothing pins them, so a published version could lose data |
| Log each copy when its last byte is buffered | Unsafe: after a crash the record names a blob that was never stored |
| Rejoin the attempt, make its id part of each record's identity, and log only after a flush | Chosen. If the attempt is gone, no record matches or the commit is refused |

A flush seals the current pack and drains the uploads, so it starts 30 s after the previous one ends.

## Check

An import of 2,048 files, 600 MiB in all, into a source limited to 10 MiB/s was killed with SIGKILL after its
first flush, with 459 MiB stored. The repeated command took 16 s, left 601 MiB in the source, and the version
matched the originals.
