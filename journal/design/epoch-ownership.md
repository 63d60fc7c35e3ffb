# An epoch frees only what it wrote or adopted

## Problem

Several known issues had one shape: `recover` built a catalog that looked right, and `gc` then destroyed the data that would have corrected it.

| The source was | It equals | Entry |
|---|---|---|
| A backup whose last records had not arrived | A complete earlier backup | [late records](../bugs/recover-during-restore-loses-late-records.md) |
| A staging copy that listed one endpoint of an idle original | A complete copy | [shared endpoint](../bugs/recover-accepts-endpoint-of-running-cluster.md) |
| Used by a copy of etcd while the original was stopped | A move | [copied etcd](../bugs/known-c1-copied-etcd-frees-pinned-version.md) |
| Damaged in a record without a checksum | One with another valid value | |
| Without the records of a collection | One whose blobs are still arriving | [visible again](../bugs/accept-loss-restores-collected-version.md), [`gc` fails](../bugs/lost-collection-record-stops-collection.md) |

Each had a test that was expected to fail. Earlier fixes added detectors, but the two histories of a row store the same bytes, so no detector can be
complete. The step that cannot be undone is the deletion of a blob, so that step now needs knowledge that only the operator has.

## Decision

- **Ownership.** An attempt id starts with its epoch's number, and now ends with 6 digits of the epoch's random id. The collector frees
  a blob only if both match, or the suffix is adopted. It selects no inherited version before the adoption, and need not read their manifests,
  because they reference only inherited blobs. A new version may share inherited blobs; those outlive it until the adoption.
- **Adoption.** `gc --adopt` stores the suffixes that the source's blobs have at that moment, in one etcd key that names the epoch. A
  copy of the source therefore has no adoption, a later recovery ignores it, and a delayed request for an earlier epoch is refused.
- **Audit.** A visible inherited version is checked for its blobs in the background, and before a commit on it. After `--accept-loss` an open checks it too. A dataset
  whose versions all pass gets one flag in its head. A failure is never stored, so restored blobs take effect at once.
- **Index.** A collection gets its index entry before its blobs are deleted, so the loss of its record no longer makes the version visible.

## What the first design got wrong

| First design | Failure | Now |
|---|---|---|
| The suffix alone identifies an epoch | Clusters from before 1f1213b have random suffixes. Of 100,000 inherited attempts, one matches with a probability of 0.6%, and since marking skips inherited manifests, its live blobs would be freed | The epoch number must match too |
| An epoch that an earlier release recovered keeps its meaning | That needs a second rule, and leaves a staging copy that was made before the upgrade unprotected | One rule. Such a cluster needs one `gc --adopt` after the upgrade, and `status` says so |
| Any named pin may take a deleted inherited version | An open with a pin name creates its pin, so every reader could open a deleted version, which breaks "delete hides it" | `pin create --deleted`, with the permission to delete |
| That pin needs no further check | The collector compared only the count of late process pins. A named pin between its proposal and its commit lost its version (`PinOfADeletedVersionAtAnyStepOfACollectionIsRefusedOrHolds`) | The transaction checks the named pins |
| Every commit on an unreadable version is refused | One lost blob would leave only the deletion of the whole version | The merged manifest is audited instead, so a commit that replaces the lost objects passes |
| That refusal leaves the draft open, like one for a writer's missing blob | `test_collected_version_without_any_trace_is_refused` timed out: the draft kept its blobs, and held its unreadable base, until `draft_timeout` | It aborts the draft, like any conflict with another version |
| Every open of it is refused | `verify` could not list the damaged objects, nor `get` save the others | A named pin opens it |
| Adoption audits the visible versions | A `recovered-ID` pin can hold a version without a manifest, which stops collection once it is marked | It also audits those with a named pin |

The check of an open is inside the transaction that pins the version. A check before it would miss a deletion that moves `latest` back to an unreadable version.

## Options that lost

- **Adoption as one flag.** It would free the blobs of any backup that arrives later, which [a fix](../bugs/gc-deletes-restored-backup.md) already prevents. The list
  of suffixes has one entry for each epoch. Beyond 1,000, which only random suffixes reach, the empty suffix stands for all.
- **A cluster suffix beside the epoch's.** An id has 32 digits, so 8 random ones would remain. Writer keys are global, and 10,000 datasets at equal attempt counts would
  collide with a probability of 1%.
- **The epoch number alone.** A restore repeats it, and so do an original and its copy.
- **Adoption by `recover`.** That is when the operator knows least. **Adoption after a delay:** an idle original outlasts any delay.
- **Hiding an unreadable version.** [Tried and reverted](../bugs/accept-loss-restores-collected-version.md).
- **An audit flag in each version record.** It costs one write for each version, and is copied into the source's deletion records.

## Cost

- Inherited garbage stays until the adoption. `gc` reports its bytes, for which it reads the inherited manifests and ignores those that are missing.
- An adoption lists every blob, audits every visible version, and reads the data in which a dataset's versions differ. Its preview and its collection each list them again.
- A catalog-less recovery of records from before 1f1213b resets the retention to `--keep all`.

## What remains

- An operator who confirms a wrong adoption frees the other cluster's blobs, or those of records that arrive later.
- A copy of etcd at the original's addresses equals a restart, and so continues its epoch.
- After a plain `recover`, an open is not audited, so a missing blob gives a read error instead.

equal_histories_test.cc has the first two as expected failures.

## Two corrections

- **A truncated blob passed the audit,** which compared names, so the adoption freed the last complete version after an interrupted `cp`. Each reference
  now gives the end of its range, and the audit compares that with the size that `Stat` or the listing already returns. It costs no request, and 8 more bytes
  a blob. The test is `TruncatedBlobTest`. A blob of full size with wrong bytes needs [a read of its data](../bugs/adoption-ignores-wrong-bytes.md).
- **A process pin on a deleted version without a manifest stopped its dataset's collection.** Refusing the adoption would miss a pin that is registered
  later. Skipping the version would free blobs that its reader reaches through cached pages. It references only inherited blobs, so the sweep keeps those, and frees
  the epoch's own (`HeldVersionWithALostManifestKeepsOnlyTheInheritedBlobs`).

## A collection that skipped a version silently

The first `gc` after a restart of etcd could report neither a freed nor a kept version. The pin round discovered the restart after the
proposal had counted the version as freed, and the commit then omitted it. The proposal is now repeated after a restart, and kept versions are
counted from the committed plan. Tests: `RestartOfEtcdAtAnyStepLeavesNoDeletedVersionUnreported`, `RestartOfEtcdDuringThePinRoundPostponesNoVersion`.
