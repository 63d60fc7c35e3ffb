# A recovery merges epochs, and never selects one

## Problem

A source can hold several epochs that each have acknowledged records: a restore finished after `recover`, a backup overlapped one, or a backup continued
after a restore. `--accept-loss` selected one by comparing record ids, or refused and had the operator move directories. Each selection discarded
changes, and each refinement of the comparison left a case: [a reused id](../bugs/equal-record-id-hides-divergence.md),
[a collection](../bugs/previous-epoch-restores-collected-version.md), [a generated pin](../bugs/generated-pin-counts-as-divergence.md).

## Decision

`--accept-loss` reads every directory. Each record comes from the latest epoch that has it, and an earlier epoch only adds. Index entries follow
`VerifyEpochIsCurrent`, so an entry proves that the next recovery had to copy its record. A version without one returns deleted and pinned.

## Where the first design failed

The first design let the highest stage win in any epoch, and the later epoch on equal ids. These orders of events break it. They were found by reasoning, and
that design was not built.

| Order of events | First design | Now | Test in `EpochMergeTest` |
|---|---|---|---|
| A paused node writes a deletion, a release or `--keep 1` after a recovery. The next epoch serves the version for months | The refused change applies | The later epoch's state stays | `EarlierEpochRemovesNothingThatALaterOneHasServed` |
| Returning versions exceed the retention | Visible versions are deleted | The retention becomes `--keep all` | `LateRecordsReturnWithoutDisplacingAVersion` |
| An earlier release has reused a number, and a pin names it | One version is dropped, and its pin reads the other | It returns under an unused number, with its pins | `VersionWhoseNumberWasReusedKeepsItsPinUnderAnotherNumber` |
| The abandoned history has the higher epoch number | Its deletions and releases apply | Epochs from the shared number on are branches, and none removes what another has | `AbandonedEpochWithAHigherNumberRemovesNothing` |
| The same source, and `recover` without the flag | With the check of two histories deleted, it selects the abandoned one silently | It refuses, from the same listing that the merge uses | The same |

A test on real processes then lost data: the merged source's highest roster was the abandoned history's, so `gc --adopt` freed the deleted version of a
paused reader of the other one. A merge of branches now awaits `unknown-holders` (`test_backup_with_two_histories_keeps_a_paused_readers_version`).

The backfill of the index also lists, verifies the epoch and only then writes. Otherwise a paused node would index a refused record.

## What a model-run tester found afterwards

| Source | Result | Rule now |
|---|---|---|
| One history has collected a version that the other has deleted and pinned | The pin was released, and the blobs freed | The earlier stage of two histories decides, also between deleted and collected |
| The abandoned history drew the higher range, as in half of the runs | Its older commit was `latest` | A version above a later commit returns deleted and pinned. Only the publication times order two histories. Renumbering the later commit would break its readers |
| The newest retention setting arrives after `recover` | The adoption freed what the superseded setting had deleted | It stops the adoption, and the merge pins those versions |
| 1f1213b refused a commit after writing its index entry | It returned as `latest` | A record says whether its entry follows the epoch check. Acknowledged late versions of earlier releases therefore return deleted and pinned too |

## Rejected

- **Ignoring a late record without an index entry at the adoption.** It would end the refusal after an interrupted commit. But that source has the same records and blobs as
  a restore that still lacks the entry of an acknowledged commit (`LateRecordTest`), and a full source omits entries too.
- **A refused writer that deletes its record.** Another node may have acknowledged that change, and the writer may crash first.
- **Merging without the flag.** A backup that has epoch 1's abandoned continuation beside epoch 2 is common, and epoch 2 alone is right.
- **Ancestor ids in the epoch record.** They would identify branches exactly, but every transaction compares that record, and stored epochs have none.
- **Epoch numbers with gaps.** Activation, the roster and the stamps rely on consecutive numbers, so the highest epoch's lost record is written again first.

## Cost

- A commit has one more sequential source request, because the index write no longer overlaps the stamp. It was not measured.
- `--accept-loss` and `gc --adopt` list all of `control/`, and read the current records and each earlier epoch's uncollected ones.
- A refused commit's late record equals a late record of a restore, so `gc --adopt` refuses until it is merged or deleted.

## Each kind of record

| Record | Result |
|---|---|
| A version that only an earlier epoch has | It returns, and the retention becomes `--keep all`. Without an index entry, or if 1f1213b or an earlier release has published it, its commit may have been refused, so it returns deleted and pinned |
| A pin or the newest retention setting that only an earlier epoch has | The pin returns. The retention becomes `--keep all`, and the versions that a retention has deleted since then are pinned |
| Two versions with one number, from a recovery by an earlier release | The later epoch's keeps it. The other returns deleted and pinned, with its named pins, under an unused number |
| Two histories with one epoch number | The versions and pins of both return. A version that only one has deleted is pinned, and one that only one has collected is deleted. A version whose number is above that of a later commit is deleted and pinned, so `latest` is the last commit by the metadata nodes' clocks. The retention becomes `--keep all` |
| A lost commit or pin | It is omitted. The dataset's deleted versions that are not collected are pinned: for a pin all, and for a commit those with a lower number |
| A lost deletion, release or newest retention setting | The version or pin exists again, unless the version is collected. For a deletion or a setting, the retention becomes `--keep all` |

A record is lost if the source lacks it, and the index or the replaced catalog names it. So is a commit, if a retention has deleted the last version that has a record. A returning pin whose name is taken becomes `recovered-ID`. A change that `recover` has interrupted can write its record late, without an index entry, which equals a record from an unfinished restore. If you have restored
nothing, you may delete that object instead of merging it. `gc --adopt` offers this only for such a record.

## What `recover` refuses

| Refusal | Action |
|---|---|
| The catalog is another cluster's, the source has no records, or a running cluster uses one of its endpoints | Correct `[etcd]` or `[source]` |
| An endpoint has changes that the first endpoint and the catalog lack, or was last used with another first endpoint and etcd | Correct a staging copy's `[source]`. If the endpoint is this cluster's, as in a backup that overlapped changes, pass `--accept-loss` |
| The source lacks a record that its index names, or that the catalog shows to precede one of its objects | Finish the restore. If the record is lost, pass `--accept-loss` |
| The source has two epochs with one number, because the backup continued after a restore | Pass `--accept-loss`, which merges both histories |
| The roster belongs to an epoch that the source lacks | Finish the restore. If that epoch is abandoned, delete each roster that `recover` names, or pass `--accept-loss` |
| A record is damaged | Restore that object from a backup. Without one, delete it and pass `--accept-loss` |
| The identity record names another cluster than the epoch record | Restore it from a backup, or correct its `cluster_id` |
| An interrupted recovery has prepared the highest epoch on another disk | Delete the epoch record that `recover` names |
| The source has no space for a copy of the records | Run `delete` and `gc --adopt`. Without a catalog, delete the directories of earlier epochs, or enlarge the disk |
