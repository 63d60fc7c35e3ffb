# A recovery copies records to a disk that is attached only briefly

Found on 38ba2933 by `SerialOrderTest` with seed 2, and `"replace_source_disk"` as the last argument of `InjectFaults`. A listing of both disks at each swap shows:

1. A recovery writes its marker to the current disk.
2. The source restarts on a disk without the marker for 0.477 s. `CopyRecords` writes the copies of three acknowledged versions there.
3. The current disk returns. It has the marker, so the recovery creates its epoch there, whose directory lacks those three records.

The catalog serves the versions, because it is built from memory. `gc --adopt` refused until the end of the run, and named one of the old epoch's records. A later
recovery after the loss of etcd omitted the versions without an error, because the new epoch's index is built from the incomplete directory.

## First fix, which was incomplete

After its last copy, a recovery checked its marker and listed the new directory. A model-run audit found three gaps by reading:

- An old or empty disk answers the last listing of the old epoch, and the current one returns before the check. The changes between the first listing and the fence are lost.
- A disk that was copied during the same recovery has the marker too.
- The check saw only which keys exist, so it missed a deletion or an overwrite that went to the other disk.

## Options

| Option | Why not |
|---|---|
| Each reply names the server process, and a recovery requires one process | A directory or an S3 store has no such name, and a mount can change below a running server |
| List again after the copies, and fail on any difference | An unacknowledged record that arrives late would fail an ordinary recovery after its fence, and the repetition has no catalog with which to repair damaged records |
| **Obtain each result on both sides of a new marker** | Chosen. It costs two writes, three lookups and two more listings |

No finite number of checks excludes every sequence of disks, so this has the standard of the [stamps](../design/source-identity.md#wrong-guesses): one period on another disk cannot cause a wrong success.
One period cannot cover both listings of the old epoch without covering the check of `recovery-fenced` between them. Nor can it cover a copy and its verification without covering the write of `recovery-prepared`,
which the activation requires. A copy of the disk that has a marker also has everything that preceded it.

`DiskChangeTest` attaches an empty disk, an old one and two kinds of copies after every step, for three durations, with a commit and two pin changes between the first listing and the fence.
If the epoch has begun on a copy, the next `recover` refuses, and `--accept-loss` merges both histories without a loss.

## What remains

A model-run audit simulated 13,100 random recoveries and found no permanent loss; without the checks, 12 of 1,138 lost or changed something. None of 4,250 without a change of the disk was refused.

If an old disk is attached from before the first marker until the activation, the recovery makes the same calls as one that accepts the loss of the current disk, so it succeeds.
After the current disk's return, listings showed the old state for 1 to 6 minutes, a change was refused, and the next `recover` restored everything.

## Listings after the current disk's return

The returned disk lacks the new epoch, so the periodic check took it for an ordinary old disk, which stops changes but no opens. But an old disk of the same epoch has only changes that
the catalog has too, whereas a disk of an earlier epoch may have changes that the recovery never read.

| Option | Result |
|---|---|
| End the epoch, as a starting metadata node refuses that disk | Rejected. A backup that is attached by mistake would also stop opens by number |
| Compare that disk's records with the catalog | Not built. It would keep `latest` available on a backup from before the recovery, with a second comparison for another epoch's directory |
| **Refuse what needs the [lease](../design/source-lease.md) while the check finds an earlier epoch** | Chosen. It costs no request. The recovered disk or another `recover` ends the refusal |

The check runs every 5 to 6.25 s. Until then, a node answers as if the disk had returned that much later, with the state whose loss the operator has accepted. Only a read of the source for each
listing would close that interval. The test is `DiskThatARecoveryHasOmittedStopsLatestAndListings`.
