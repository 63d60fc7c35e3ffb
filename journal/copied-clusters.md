# Copies of a cluster

An independent check copied parts of a local cluster, as an operator does for staging or from a machine image.

| Copy | Result before | Now |
|---|---|---|
| The data directory of `tidepool up` | Its configuration files name absolute paths, so `delete` and `gc` in the copy erased the original | `up` refuses it |
| One etcd disk, with a new metadata node on the same source | The copy freed a version that a reader of the original had pinned | The copy awaits the original's hosts |

## The data directory

Writing the files again for the new path was rejected. The copy would keep the original's addresses, which
etcd stores in its data, so each cluster's clients would reach whichever runs. With `--source` both would
also share one source.

## The catalog

The copy has the cluster id, the epoch and the stamp, so no comparison with the source distinguishes it. It
started a pin round, the original's hosts reported to the original's catalog, and the original recorded those
reports in the shared roster. The copy then trusted its own catalog, which lacked the pins.

A metadata node now records a report only in a round that lists one of its own etcd processes. Two majorities
of one etcd always intersect, so this needs no request in a single cluster. Starting a new round instead was
rejected: the two catalogs would restart each other's rounds with every report.

The copy is still not refused. Its commits and deletions reach the source, and the original then needs
`recover`. In the run that published through both, no number was acknowledged twice.
