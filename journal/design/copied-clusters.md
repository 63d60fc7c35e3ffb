# Copies of a cluster

Later fixes reverse this decision, for [etcd](../bugs/known-c1-copied-etcd-frees-pinned-version.md) and for
[the state directory](../bugs/copied-state-directory-releases-pins.md).

**Decision: two running copies of one etcd or one state directory are outside the fault model**, as they are for
etcd itself. Only `up`'s refusal of a copied data directory remains, because it is exact and costs nothing.
The three other detectors below were built and then removed, in "Remove the detectors for a second running copy
of etcd" and "Remove the detector for a copied state directory":

| Detector | Missed | Cost |
|---|---|---|
| Heartbeats of the earlier boot | A copy that starts while the original is stopped | Every real reboot released its pins later |
| A takeover request when etcd has moved | Equal endpoints, a paused original, a full source | 4 s at every move of etcd, and a second kind of refusal |
| No report in a foreign round | The copy's commits and deletions, which still reached the source | A condition in every activation and report |

A protection that usually works invites the copies that it cannot make safe. The rest of this entry describes
what was built.

An independent check copied parts of a local cluster, as an operator does for staging or from a machine image.

| Copy | Result before | With the detectors |
|---|---|---|
| The data directory of `tidepool up` | Its configuration files name absolute paths, so `delete` and `gc` in the copy erased the original | `up` refuses it |
| One etcd disk, with a new metadata node on the same source | The copy freed a version that a reader of the original had pinned | The original refuses the copy |
| A node's `state_directory`, on a second machine | The copy took its new boot id as proof of a reboot, and released the original's pins | It forgets the original's boot |

## The state directory

A different boot id shows only that the files were written elsewhere or earlier. The node now imports no pin
of another boot, and a metadata node returns such pins and sessions only after `absence_timeout` without a
heartbeat of that boot. If both boots send heartbeats, the copy erases the other from its history, so a later
outage of the original is harmless. A real reboot releases its pins up to `absence_timeout` later.

A copy that first starts while the original's node is stopped or partitioned still looks like a reboot.
`/etc/machine-id` is copied with an image, the DMI UUID is readable only by root, and addresses change in real
reboots, so none of them closes that gap.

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

That kept the pins, but the copy's deletions still reached the source and stopped the original until
`recover`. A starting metadata node whose etcd has other endpoints and processes than the round now posts the takeover
request of `recover`. Process ids cannot decide whether the refusal is from its own cluster, because
`process_start_time_seconds` moves with a step of the clock. The refusing node therefore first writes a key to
its catalog, and a requester that lacks that key marks its catalog as outdated. Merely retrying would let a
forgotten copy take over during the original's next restart.

The first version ignored the endpoints, because copies of a deployment can have equal names. Every restart of a
whole cluster then took 4 s longer, which three rollback tests rejected. Now only a move of etcd waits.

A copy is still accepted if it has equal endpoints, if the original is stopped or paused, or if the source refuses
the request. Both may then serve, and only the rule for reports applies. In the run that published through
both, no number was acknowledged twice.
