# The serial order test recovered on an old disk

Seed 5 of `SerialOrderTest` failed with "version 1636519195 has the deleted key-31" once a shared draft's first upload waited for admission, which
shifted the timing. The log shows this sequence:

1. The fault `replace_source_disk` copies the source's disk.
2. The deletion of key-31's version is acknowledged.
3. The source restarts on the copy, and the metadata nodes refuse it as an old disk.
4. The test's deleter calls `Recover`, as it does at random.

## The product is right

`docs/source.md` says, as it did in 1f1213b: "To accept a restored backup and the loss of later changes, run `tidepool recover`". The
refusal of the old disk names the same command and its loss, and `SourceIdentityTest.RecoveryAcceptsAnOldDisk` requires it. So the test asserted an order across
a loss that it had requested itself. Requiring `--accept-loss` there would be safer, but would change a documented procedure.

## Fix

26b71f4d excluded the recovery from the fault by a mutex. That was less strict, because it also removed the recoveries on an empty disk, and those that a
swap interrupts. The overlap is restored, and `DiskHistory` makes the oracle exact. At each swap it lists the commits and deletions that only the detached disk has. It excuses one only
if a recovery has created an epoch on the attached disk, and only in the versions of that epoch and its descendants.

| Check | Result |
|---|---|
| Seed 5 on 26b71f4d, with the overlap and this oracle | Passes, and excuses exactly key-31 in versions 1636519195 and 1636519196 |
| Seeds 0 to 47 on 38ba2933 | All pass. 8 replace a disk, and none needs an excuse |
| `OldDiskOrderTest` | Forces the sequence whatever the timing. The oracle still reports an injected loss of a change that the recovered disk had, and any loss if the old disk was not recovered |
| 13 seeds with only `replace_source_disk` faults | 12 pass, two of them with excused commits. Seed 2 found [a bug](recovery-copies-records-to-a-temporary-disk.md) |

## The bound of `LargeSaveTest`

63a37e0a allowed an eighth of an object as overhead for a save of several blobs on either protocol. Only S3 needs it, where the bound had been a
whole object. `tidepool source` has its bound of 0 again, apart from 1 KiB for each request, and passes.
