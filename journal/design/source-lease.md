# Silence proves nothing: the lease on the source

## Problem

After a takeover, a cluster that could reach neither the source nor its successor
[served a stale `latest`](../bugs/known-b4-old-cluster-serves-stale-latest.md). Two keys in the old etcd covered the cases in which that etcd
answered. No further message could cover the rest, because the old cluster receives exactly what it receives in an outage of the source. Only
time distinguishes them, so both must end in a refusal.

## Rule

A metadata node answers `latest`, draft names and listings only within `source_lease` of the *start* of its last read of a roster without
a later epoch. A recovery claims its epoch in the roster, and then waits 1.1 leases. Opens by number or pin need no lease, because a version's
content never changes, and changes need none, because each reads the roster before its acknowledgement.

The check precedes the request, so a refusal creates no pin. A pause after the check is harmless: whatever the successor then acknowledges is
concurrent with the request.

## Where the first design was wrong or silent

| First design | What fails | Now |
|---|---|---|
| The recovery waits "before its first change" | A wait before the claim outlasts nothing: the old nodes renew until the claim | It waits after the claim. WaitOutlastsARenewalJustBeforeTheClaim forces a renewal between the takeover request and the claim |
| 120 s is a constant | Each real-process test of a takeover would take 132 s | A setting. A recovery cannot trust its own value, so the roster stores the epoch's maximum, and a node holds no longer a lease than the roster that it read stores |
| Only "another etcd" waits, which suggests comparing addresses | The Kubernetes files give every installation the same etcd names, and a takeover from a second site is the case that the lease is for | See the next section |
| A successful poll renews | A poll times out after 1 s, so a slow source would never renew | The read continues after its caller's timeout, and counts from its start |
| A saturated source answers | With 8 jobs on 4 request slots, `tidepool source` refused the poll like any read, and `ls` failed with a 2 s lease | Roster reads are a job of their own, with slots beyond the limit. The test fails against the server of 1f1213b |
| Delete `NotifyOwner` | Nodes of 1f1213b hold no lease, so a takeover from them would have become worse than before | If the roster stores no lease, the recovery still writes their fence key, and does not wait. Checked once against a real 1f1213b cluster with a paused source: its open failed. If their etcd is unreachable too, they still serve a stale `latest` |

Starting a pin round to record the lease at the upgrade was the shortest code, but a round needs a write, and collection needs the round. An upgrade on a full
source could then never have freed space. The record is a background write instead. Until it succeeds the lease is zero, which is still correct: each request reads the roster.

## When a recovery need not wait

It fences its own etcd in one transaction, so it must wait only if another etcd can have served the epoch.

| Evidence | Verdict |
|---|---|
| A present etcd process is in the roster's round | Proof: a process is a member of one cluster. Used |
| Equal loopback endpoints, boot id and network namespace | Proof: the new etcd holds the sockets of the old one. Used, so `tidepool up` never waits |
| Equal endpoints | No proof: other network, other machines |
| The recovering node served the old epoch through those endpoints | No proof: pods of a partitioned zone are recreated under their names while the old ones run |
| Every lease holder registers in the roster, and has resigned | Proof, but not built. A node that restarts on a full source could not register, and would refuse `latest`. One crashed machine would bring the wait back for the rest of the epoch |

So the rebuild of an etcd on several machines takes 132 s longer, and so does a staging copy. Serving reads during that wait would be safe, but
every node would need the deadline, also after a restart. The wait inside `recover` needs no state: an interrupted one starts again.

A wrong guess: that virtual time made the wait free in the C++ tests. With 132 s in every recovery, one test that recovers at every step took 76 s, and a shard
did not finish in 200 s. The test cluster now has a loopback endpoint, and SourceLeaseTest a remote one. The simulation uses an 8 s lease, so that leases
end during its source outages; seeds 1 to 400 pass.

`CLOCK_BOOTTIME` is injected into the metadata node alone, since nothing else must count a suspension. A hypervisor that stops that clock too defeats any lease.

## Majority, reboot and a moved etcd

The same principle removes three guesses.

- Half of the `metadata` addresses no longer suffice for a catalog that knows none. Cost: a cluster of two needs both nodes once in each epoch unless a node
  carried the addresses through the recovery, or a list without the dead address. Several C++ tests had relied on the exception.
- An earlier boot has ended only if the DMI UUID is readable and unchanged. `/etc/machine-id` is copied with an image, and the UUID is not. Only root reads it, so the unit passes it
  as a credential. The check for a second node of the same name stays, for clones that share the UUID. Cost: without the UUID, every reboot leaves stale pins.
- An etcd whose endpoints are all new needs `recover`. Before, it served if the original was silent. Lists that overlap are one cluster with a replaced member, and only ask for objections.

## Two corrections

- **A waiting recovery looked interrupted.** `status` and opens advised `tidepool recover`, and a second one aborted the first and waited again. The waiting node
  now writes its wall time to etcd twice a second. Any node that sees a value within 3 s of its own clock reports the recovery, and delays a second one. Wrong clocks
  only restore the earlier behavior. Crediting the elapsed wait to the second recovery would have made the lease depend on two machines' clocks.
- **fsspec's open by number waited for the lease,** because it asks for the dataset's highest number. That reply is a lower bound, and a lower number only
  refuses more writes, so it needs no lease.

## When `recover` omits the wait

A rebuilt etcd and a staging copy wait too, because equal addresses can denote other machines. `recover` omits the wait only if no other etcd can have served the epoch:
a member has run since the last pin round, or etcd has the same loopback addresses in the same boot, as with `tidepool up`.

## Refusals and bases are answers too

"Changes need no lease" holds only for their acknowledgement. A change that [finds nothing, or returns its base](../bugs/replaced-cluster-answers-without-lease.md), reads no source, and so needs the lease.
