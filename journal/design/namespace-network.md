# Why the namespace network carried only 2 to 3 GiB/s

With no link limit, raw TCP between eight namespaces carried 2.2 to 2.4 GiB/s, and loopback 22. The CPU
per GiB was the same, so the senders were waiting. All timings here are single runs on a busy machine
(load average 10 to 75 on 32 cores); the retransmission counts do not depend much on that.

## Cause

The first guess, a token bucket or the ifb device's single tasklet as a throughput limit, was wrong:
no queue dropped a packet or was ever over its limit. But a tenth of all segments were retransmitted.

| 8 hosts, 8 GiB in 16 MiB reads | Time | Segments that host 0 retransmitted |
|---|---|---|
| Loopback | 0.36 s | |
| Namespaces as they were | 3.4 to 3.8 s | 13,400 to 14,800 of 137,000 |
| Without any queue | 0.49 s | 123 |
| Without the egress queue | 3.3 s | 12,700 |
| Without the ingress queue | 0.55 s | 730 |
| CUBIC instead of BBR | 2.5 s | 6,700 |
| Receive packet steering (RPS) in the router | 0.9 s | 0 or 1 |
| RPS and CUBIC | 0.56 s | 2 |

The packets were reordered. A veth puts each packet in the backlog of the CPU that sent it. The likely
mechanism: segments that an acknowledgement releases inside the ifb tasklet wait in that CPU's backlog,
while the sending thread, on another CPU, delivers later ones at once. RPS hashes each flow to one
backlog, as a network card does, and the retransmissions disappear.

The harness now sets `net.core.rps_default_mask` in its private namespace. Unlike `rps_cpus` in sysfs,
that needs no mount and is writable in a user namespace. Omitting the queues of unlimited links was
rejected, because limited links had the same fault. Namespaces now carry about 9 GiB/s; the rest of the
gap to loopback is partly BBR's pacing, as the last row shows.

## What it distorted

| Before; after | Raw TCP | Tidepool (commit 059ee5d) |
|---|---|---|
| The test above, at 2,000 MiB/s | 3.6 s; 0.82 s | |
| The same at 400 MiB/s (floor 2.56 s) | 4.0 s, 12% extra bytes; 2.7 s, none | |
| `fast_shards`, 10 GiB, no link limit, two runs | | 1.8 and 1.2 s; 1.6 and 1.3 s |
| `peer_hits` (2,000 MiB/s), median read, two runs | | 20 and 16 ms; 12 and 16 ms |
| `whole_shards`, 8 hosts (200 MiB/s), bytes received over read | 1.00; 1.00 | 1.56; 1.59 |
| `cyclic_scan`, 8 hosts (100 MiB/s), the same | 1.00; 1.00 | 1.55; 1.53 |
| `slow_peer`, 24 hosts (100 MiB/s), p99.9 | 14 ms; 14 ms | 126 ms; 51 ms, but the first run was disturbed by load |
| `restart_herd`, 16 hosts (25 MiB/s) | 5.7 s; 5.6 s | 6.3 s; 6.5 s |

- Up to 200 MiB/s no effect was measurable, so the main scenarios' figures stand. In particular,
  Tidepool's excess of received bytes is its own.
- From 400 MiB/s the raw TCP reference was too slow, which flattered any ratio to it. nginx and `direct`
  were not measured, and may have suffered likewise.
- Tidepool itself reached 6 to 8 GiB/s before the change. It replaces BBR with CUBIC, which explains
  only a part of that.
- The references keep the system's congestion control. On loopback, raw TCP took 1.36 and 1.48 s with
  BBR and 1.16 and 1.17 s with CUBIC, so on a BBR machine Tidepool's ratio to it looks about a fifth
  better than with equal settings. This was left unchanged, because the targets were set against it.
- Steering costs CPU: in the four runs on fast links Tidepool's CPU per GiB rose by 6 to 17%. Compare CPU
  figures with an older commit through `--other-build`, not with numbers from the older harness.
