# Nodes that decline, and one hedge rule

**Problem.** In `slow_links`, two of 40 hosts send at 1 and 5 MiB/s, and the job stalled 16 to 18% against 0.6% without the
fault. An empty probe cleared each suspicion, the hedge waited 200 ms, and it spent the 5% budget. Changing all three gave
5.7%, because every host still had to find the fault by itself, again and again.

**Decision.** A node measures its own uplink and declines what it would deliver late. Requesters keep one hedge rule, for
silent nodes and for the replies that were already sent when a link slowed.

Runs use TLS and network namespaces. *Quiet* runs had an 8-core machine each, and processors differ between those
machines. *Loaded* runs had 8 cores of a shared machine with a load average of 150 to 280, and show only large effects.
*Simulated* is `simulate_reads slow-links --hosts 24 --steps 60 --source-mib-s 150`, two seeds. A figure is one run.

## Results

| Quiet runs | Now | 3cccc37 |
|---|---|---|
| `slow_links`, stall | 0.75, 0.30, 0.58, 0.27, 0.21% | 16 to 18%, measured earlier |
| `flapping_peers`, stall | 1.0, 0.2% | 4.5, 1.9% |
| `degraded_peers`, stall | 11.6, 11.7, 11.6% | 14.9, 13.6% |
| `all_peers_slow`, wall | 17.4, 16.4 s | 17.2, 16.4 s |
| `slow_peer --hosts 48`, stall | 9.3, 9.1, 9.3% | 8.4, 8.9, 8.8% |
| `restart_herd --hosts 48` | 21.9 s, 1.00 times the source bytes | 22.6 s |
| `herd_paused_peers --hosts 48` | 27.4, 26.8, 26.8 s | 25.4, 25.5, 25.3 s |
| Sweep seed 8035 | 3.3, 2.7, 2.0% | 10.4% |
| Sweep seed 8009 | 1.6, 1.9, 2.4, 3.1, 5.6, 6.8% | |
| Sweep seeds 8011, 8017, 8039 | 0.6%; 2.7%; 9.1 and 6.9%, and 4.6% without its fault | |
| New seeds with `--features slow_links` | 9100 to 9110: ten under 0.9%; 9106 9.6%, then 4.6% | |

The runs span the last few commits of this entry. `slow_peer` also uses about 6% more CPU, and 20% in one run; its cause was not isolated, and
an acknowledgement for each 128 KiB read was the suspect (but see [restore-timeouts.md](restore-timeouts.md)). `herd_paused_peers` took 25.5 s with the new hedge rule and without
declared reader groups, on a machine where 3cccc37 took 26.4 s, so the rule is probably not the cause. Seed 8023 stalls because its source is saturated, also without the fault.

## Measuring the link

| Design | Result |
|---|---|
| The time for which socket writes block: "Decline requests when socket writes are slow", replaced by "Measure an owner's uplink by acknowledgements" | Socket buffers accept most of a chunk at once, so it misses a slow link |
| An acknowledgement of the last reply (chosen) | One more message for each request, or for each 64 KiB of smaller ones |
| A late but completed transfer also starts a slow period | Congested receivers made a herd read one chunk twice, and two slow requesters made healthy owners decline: 12 slow periods instead of 2, simulated. No gain when quiet: seed 8009 stalled 2.3% with it and 2.7% without, seed 8011 0.2% both ways |
| A transfer is late after a fixed 50 ms: "Keep a slow host's uplink empty for its own requests" | Seed 8035, with 48 hosts on 8 cores, stalled 25.6, 25.1 and 23.5%, from before its fault until its end. Healthy owners declined, and source bytes nearly tripled |
| It is late after the requester's normal latency, two requesters must abandon transfers, and a late one only halves the window: "Judge a transfer by its requester's normal latency" (chosen) | 3.3 and 2.7%. The three were not measured apart. 26 of the 48 hosts still had a slow period, which now cost 8% more source bytes than a run without faults or hedges |

## Why small reads still stalled

The wrong guess was that requesters waited for the slow owner. The slowest host of a stalled step was nearly always the slow
host itself, whose requests queue behind its replies. Every byte that it cannot decline therefore delays the barrier.

| Bytes that reached the slow link | Change | Gain |
|---|---|---|
| Requests under 64 KiB were neither measured nor declined | They are sampled, and a slow node has a window | Not measured alone |
| With small reads, the measured rate reflects latency, and a quarter of it was below the slow rate. A measurement sent 256 KiB at once | The minimum rate is at least one chunk in 100 ms. Replies start at 64 KiB and double, and the rest is declined once one is late | Loaded: seed 8011 from 15.7 to 5.6%, seed 8035 from 12.1 to 2.4%. Simulated 256 KiB reads: from 6.2 and 4.3% to 3.7 and 4.1% |
| Any late answer of the next tier suspended declines for 8 s, as every cold start did | Only a retry that wins suspends them, and only a due read is retried | None in the simulator; within the noise when loaded |
| The slow host relayed for redirected requesters | Relays decline too, except in trees | Simulated 256 KiB reads: hedged bytes from 2.0 and 1.8% to 0.4 and 0.5%, and almost no late step after the first three |
| A hot training job counted as a restore, and was exempt | Only whole chunks of a hot version start no slow period | Seed 9106 from 9.6 to 4.6%; none on seed 8009 |

Without any exemption, one killed relay made a healthy node decline in a herd, and the source sent 49 MiB for 48.

## Herds and starved hosts

`simulate_reads herd --hosts 128 --data-mib 128`, one seed. First contacts take 250 ms at a round trip of 1 ms.

| Condition | Source bytes, declared group | Slow periods | Source bytes, undeclared | Slow periods |
|---|--:|--:|--:|--:|
| None | 1.000 | 0 | 1.002 | 1 |
| 30% of the nodes short of CPU | 1.008 | 4 | 1.001 | 0 |
| 5% paused | 1.024 | 0 | 1.26 | 2 |
| Slow first contacts | 1.000 | 0 | 2.23 | 0 |

Without hedging the last two undeclared herds read 1.21 and 2.14 times, so failovers cause most of that, not hedges or declines.

With 128 KiB reads, 20% of the nodes starved and slow first contacts, 17% of the bytes are hedged, and 2.7 to 3.0% come from
the source (3.2 to 3.3% before these changes). A node that is descheduled for 100 ms looks like a paused one. For the same
reason clients hedge past their own node when CPUs are short: the first step of seed 8014 took 5.9 s with 859 handshakes, and
4.0 s with 415 under `hedging = "none"`. That hedge stays, because without it each pause of a node holds its host for 300 ms.

## What was removed

"Replace the hedge policy's special cases with one rule" removed the policy class, stall samples, the suspicion of a slow node
and the refund for overtaking one. `src/read/stall` went from 699 to about 510 lines and from 26 to 8 named constants, and
the upload monitor added about 130 lines. Five more removals were tried under the fault tests, and none was made:

| Mechanism | Without it |
|---|---|
| The hedge for a node that keeps sending | Two fault tests fail: a node cannot decline bytes that are already in its socket buffers |
| A longer hedge delay for a node that stalled recently | Tests pass; starved nodes cause 11 and 14% hedged bytes instead of 8 and 11% |
| A failover delay of up to 500 ms | Tests pass; a starved herd fails over 3.5 and 6.1% of its bytes instead of 2.2 and 5.4% |
| Backoff of a repeated suspicion | Tests pass and the simulator shows no change, but a node that answers probes and fails reads would never be skipped |
| A trickle counts as a stall | Tests pass and the simulator shows no change, but its constant is needed for sampling, so nothing would be saved |

## Misses

- When a link slows, the replies already in its buffers hold the slow host's own requests for two or three steps, by up to
  0.9 s each. That is most of the stall of seeds 8009 and 8035. Not built: a limit on unacknowledged bytes at all times, or
  resetting the connections of abandoned transfers.
- In seed 9106 the slow host left and re-entered the slow state during its fault, and also stalled later. Seed 8039 has such
  late stalls too. The cause was not isolated.

## The slow-uplink rule in full

A node's uplink is *slow* when two hosts abandoned their transfers while all its connections together
sent far less than those hosts can receive, and it then logs `declining peers' requests because the uplink is slow`.
Lateness is relative to each requester's usual latency, so a cluster that is short of CPU does not decline its own load.
Restores saturate every link: their requests for whole chunks start no slow period, and those in a relay tree are exempt from one.

A slow node accepts only the bytes that it has been delivering in time. It declines other requests at once, and they go to
the next hop without duplicate bytes or hedge budget. At growing intervals it serves one more request in small replies,
to measure the link again. The replies that it had queued when the link slowed still delay its own host's reads once.

The next hop may be slower still, as when all links are slow. A requester whose read is due therefore asks the node again,
which may not decline a second time. While such retries win, the requester lets no node decline.
