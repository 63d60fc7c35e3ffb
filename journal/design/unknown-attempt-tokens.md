# Attempts whose token is unknown

## Problem

Release e71df29 and earlier ones kept an attempt's token only in its draft, which they erased. After an upgrade, the repeated
command published its old content as `latest`. That repetition equals a new publish of equal content, so both must be refused.

The design: the upgrade marks the versions without a token, and a commit with a chosen token conflicts if a marked version has its
draft name, and has its objects or is collected. Two parts of it were wrong when I wrote out the order of events as tests.

## The catalog lacks the versions that matter

A job with retention repeats an attempt whose version was collected before the upgrade. The catalog erased that tombstone after
some minutes, so a migration has nothing to mark. Only the source still has its record.

| Option | Drawback |
|---|---|
| Mark the catalog's records in the upgrade | Misses collected versions, and a recovery reads the unmarked copies in the source |
| Write one source object for each old draft name in the upgrade | Reads every record of every dataset before the cluster serves, although few use tokens |
| Mark new versions instead, and read a dataset's old records on its first attempt with a token (chosen) | One read for each old record, again after a metadata node restarts |

New versions have a token or `has_random_token`. Their absence is the mark, so no migration exists and every recovery preserves it.
The scan stops at the first version with either field, since all later ones are of a release that stores tokens. A new dataset costs one
listing and at most 32 reads. A scan that its request's timeout cancels continues with the retry. It has not been timed on a long history.

Release 1f1213b stored chosen tokens, but no `has_random_token`. Its versions before a dataset's first chosen token count as unknown too,
which can only cause a refusal.

## "Has its objects" is not equality

With `--base latest`, the repetition merges over a later version, so its manifest differs from the first run's and still reverts the keys
that it writes. The commit therefore compares its changes: the old version has each of its objects, and none that it removes. Without a
base it compares the manifests' totals.

## Cost

A job that reuses one draft name with new tokens needs another name once one of its old versions is collected. That refusal comes when
the draft begins, before any upload.
