# Declared reader groups

**Problem.** Hosts discovered their herd: each sent a sample of 16 chunks through its group's directory to a coordinator
([herd-cohorts.md](herd-cohorts.md)). A restore of fewer chunks never formed trees, and every larger one began with redirects and
their first contacts. `HostsOfASliceFormTreesOfTheirOwn` failed for 13 of 24 other seeds. Yet `CheckpointReader` holds every
rank's plan, so it knows the answer beforehand.

**Decision.** The reader names its group, and only a declaration starts trees. Undeclared herds use redirects, through the host that
was called a directory and is now the *group tracker*.

## Method

"Simulated" is `simulate_reads herd`, one seed, with `--declare` for declared groups. "Slow contacts" adds these options, and
memory for the whole slice:

```sh
--link-mib-s 50 --rate-spread 3 --source-mib-s 2000 --regional-nodes 16 --latency-ms 0.5 \
  --setup-cost-ms 10 --setup-delay-ms 30 --tables 16
```

"Faults" is `--paused 0.02 --killed 0.02`. Cells give seconds, and the source bytes over the checkpoint if above 1.01. "Real" runs
used `--tls --hosts 32` on an otherwise idle 8-core machine, alternating with a build from before these changes. The later build
also has other changes to the read engine. No run on separate machines is part of this entry.

## Result

| Simulated | Discovery | Declared | Undeclared |
|---|--:|--:|--:|
| 256 hosts, 64 MiB, slow contacts | 1.85 (1.02) | 1.63 | 1.94 |
| The same with faults | 2.35 (1.04) | 1.97 | 2.28 |
| 256 hosts, 128 MiB, slow contacts | 3.10 | 3.07 | 3.40 |
| 1,000 hosts, 48 MiB, slow contacts | 1.88 (1.05) | 1.44 | 2.38 (1.04) |
| The same with faults | 5.61 (7.44) | 4.07 | 2.40 (1.09) |
| 1,000 hosts, 4 slices of 48 MiB, slow contacts | 2.25 (1.07) | 1.64 | 2.48 |
| 64 equal hosts, 128 MiB | 5.57 | 5.48 | 9.29 |
| 128 equal hosts, 4 slices of 64 MiB | 4.44 | 4.06 | 5.67 |
| 1,000 equal hosts, 15 MiB | 2.28 | 0.94 | 2.31 |
| 4,096 equal hosts, 15 MiB | 2.47 | 0.94 | 2.52 |

At 1,000 hosts with slow contacts, the median host contacts 5 others instead of 11, the busiest is contacted by 31 instead of 107,
and no request is redirected.

| Real, 32 hosts | Discovery | Declared | Undeclared |
|---|--:|--:|--:|
| `restart_herd`, 256 MiB | 11.54, 11.99, 11.93 | 11.10, 11.24, 12.19 | 14.53, 14.56, 14.90 |
| `restart_herd`, 512 MiB | 22.01, 22.15, 22.25 | 22.06, 21.62, 21.54 | |
| `herd_sliced`, 4 slices of 128 MiB | 8.17 | 7.58 | |
| `herd_killed_peers` | 29.20, 27.48, 27.24 | 27.09, 26.09, 26.34 | |
| `herd_paused_peers` | 24.73 | 25.01 | |
| `herd_uneven_hosts` | 24.38 | 21.56 | |
| `weight_updates` (37 hosts), median and worst propagation | 5.04, 5.61 | 4.86, 5.71 | |

The trade-off is real: on saturated equal links an undeclared herd takes 1.2 times as long as before in the real runs, and up to 1.7
times in the simulator. That affects the mount, S3 clients and PyTorch's own reader. Discovery's 300 lines would restore it, but in the
run with 1,000 hosts and faults it read seven times the checkpoint.

The declared `herd_killed_peers` runs are of the last commit below, and came after the others instead of alternating. All other declared
figures precede that commit.

## Each step

| Commit | Lines in `src/read` | Its own effect |
|---|--:|---|
| "Let a restore declare the hosts that read the same bytes" | +44 | With slow contacts, 256 hosts in 4 slices of 48 MiB: 1.83 to 1.57 s |
| "Remove the discovery of reader groups" | -297 | See the next table |
| "Let only declarations start relay trees" | -62 | Removes the owner's `Herd` reply and a hop kind. A late host now also joins the cluster's trees on a child's request for metadata |
| "Count the bytes queued at a tree parent in the route" | -38 | Replaces `TreeEdges` by a counter: 9.16 to 8.79 s with slow uplinks, and 6.85 to 7.00 s with slow paths |
| "Drop a relay's history of the chunks that it has read" | -19 | Equal in four of five simulations. With a start spread of 4 s and small caches, 13.89 to 13.92 s |
| "Keep a client in its reader group when its node fails" | +6 | `herd_killed_peers`: 30.74, 28.36 and 30.23 s before it, which was slower than discovery |

The last one repairs a regression that only the real runs showed, as about 100 more handshakes. A client whose node had died used to learn
of the trees from the `Herd` reply. Without it, the client asked every owner.

## What an undeclared herd needs

256 hosts with slow contacts and no declaration:

| Design | 64 MiB | 4 slices of 48 MiB |
|---|--:|--:|
| Discovery | 1.85 (1.02) | 1.83 |
| Owners' redirects alone | 4.14 (12.7) | 2.86 (2.5) |
| With the owner's `Herd` reply | 3.51 (10.5) | |
| With a tracker for the first 32 fetches | 3.78 (20.9) | 2.47 (1.04) |
| With both | 3.68 (20.0) | |
| With a tracker for as long as fetches are redirected (chosen) | 1.93 | 2.14 |

The guess was that the `Herd` reply would be a cheap substitute for discovery. It is not: it fires only after most hosts have contacted
one owner, which is the cost to avoid. The second guess was that the tracker could go with discovery. It is what prevents the collapse,
because hosts then talk mostly within their group. On 64 equal hosts it costs time: 9.29 s, against 8.31 s with a tracker for only the
first fetches.

## Removals that lost

| Removed | Simulated effect |
|---|---|
| Diverting requests from a slow edge | 64 hosts with 8% slow uplinks: 9.16 to 14.08 s. 54 hosts with `--path-mib-s 32`: 6.85 to 8.40 s. A declaration says nothing about links |
| The root's bypass of owners | Equal hosts: 5.48 to 5.74 s. Links of 25 and 100 MiB/s: 10.52 to 11.46 s. It gained with faults (8.02 to 7.45 s) and slow contacts (1.61 to 1.53 s) |
| The limit on unread relayed chunks | None with correct declarations. It stays because it bounds the cost of wrong ones |
| Keeping the previous redirect parent | 9.29 to 9.08 s, and 1.94 to 1.97 s. It stays because the simulator has no congestion control, so this is no evidence |

These six commits therefore remove 366 lines, not the 550 that were the aim.

## Choosing the group

The first rule grouped hosts whose ranks read exactly the same slices. One small item for each rank, such as a random state, then
leaves every host alone. Ignoring unshared items fails the other way: fully sharded hosts would form one group over a shared step
counter. A host now takes the smallest set of readers that accounts for 5% of its elements.

A group used to expire 2 s after its last use, and discovery would form it again. Nothing does so now, so it lasts 10 s.

## Open

- With 1,000 hosts and faults, trees take 4.07 s and redirects 2.40 s. The guess is that failover delays add up along a path with several
  failed relays; it was not isolated.
- One host's tracker answers every large fetch of its group during an undeclared herd. Its CPU limit on fast links was not measured.
- `HostsOfASliceFormTreesOfTheirOwn` passes for seeds 1 to 26. Before the changes to declining nodes, seed 26 read 512 KiB twice: an owner had
  bypassed the regional node, which was then asked for the second half of that chunk.

## Failures in a tree

| Event | Reaction |
|---|---|
| A host's node fails | The client that declared the group reads from the node's parents |
| A relay fails | Each child spreads its requests over several backups, or over the owners if it is near the root |
| Most of a child's bytes in flight are queued at one parent | It takes further chunks from a backup or owner that has them |
| A relay has fetched a window of data for its children without reading it | It declines. A host whose parents decline most requests leaves its group |
| A host has not used the trees for some seconds | It leaves them |
