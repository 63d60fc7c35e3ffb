# Permissions for datasets, and the audit log

**Problem.** Roles applied to the whole cluster. Any publisher could delete any version, set any
retention, and join or fence any draft, and no log said who had.

## Where grants live

| Option | For | Against |
|---|---|---|
| Catalog records and a `grant` command | No restart; one copy | A fourth kind of durable record, with its own rollback and recovery cases; a catalog read in every open |
| **`[[grants]]` in `meta.toml`** | Nothing to recover; an open is checked in memory; reviewed like any configuration | A rolling restart for each change; metadata nodes can differ |

Only the second was built. `doctor` compares a hash of each node's grants to cover its weakness.

A union of all matching grants cannot express "everything is readable except `private-`", because the
grant for `""` would always apply. So the longest prefix alone decides. It also replaces the creator's
rights, since otherwise nobody who has left a team could be removed.

## The creator

It has to survive `recover`, which rebuilds the catalog from the source's records. A record kind of its
own would need the three-step write and a comparison after each rollback. Instead, the commit of version 1
sets `DatasetHead::creator`, and every version record repeats it. That costs no request, and the newest
record always stays in the source, since it preserves the version numbers.

The first *commit* makes the creator, not the first draft: drafts have no record in the source.

A dataset of an earlier release has no creator. Giving it to its next publisher would have needed no
upgrade step, but anyone could then have taken any dataset with one publish. It belongs to nobody: jobs
keep publishing to it and its retention keeps working, and a deletion needs a grant. This was run on a
catalog and source that commit 059ee5d had written.

## Three ways around "cannot delete or join"

- **Retention.** With `--keep 1`, another team's publish deletes the creator's version. A publish by a
  non-creator is therefore refused if the dataset has a retention, at the start and again at the commit.
- **Fencing.** Beginning a draft with the name of an open one aborts it, or joins it with an equal token.
  This check is inside the transaction, because the other draft may begin after an earlier read. All other
  checks precede the transaction: they depend only on the creator and a draft's owner, which never change.
- **Opens through a node** arrive with the node's certificate. The node already named the pin's owner, but
  not its role, so an administrator would have been refused. The request now has `is_owner_admin`.

`RequestGuard` wraps every request in one place. A new request type with a `dataset` field does not compile
until it states which permission it needs.

## What was not built

Read grants do not bind the cache nodes or the source. Nodes serve self-describing chunks without a
catalog, and local clients map the whole memory cache, so secrecy would need signed chunk capabilities and
an arena for each team. docs/security.md states the limit, and a test confirms it for the source server.

## The log

A handler is cancelled when its client disconnects, and the change may still complete in the background.
A line after the handler would miss exactly those changes, so one is also written before it.
