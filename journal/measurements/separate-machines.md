# Scaling out on separate machines

The machines have one core, and their network is a mesh of user-space tunnels that uses that core.
All figures are for the 256 MiB herd unless stated. Later ones are in [earlier-measurements.md](earlier-measurements.md#separate-machines).

## 40 machines

Raw TCP took 4.2 s, Tidepool 7.1 to 9.5 s, nginx 7.5 s and `direct` 37.7 s.

- Wrong guesses: the relay scheme and the congestion control. Redirects gave 6.5 s, the radix tree
  7.8 s, no relay at all 7.6 s, and CUBIC 7.9 s.
- A profile showed 63% of the node's CPU zeroing arena pages on first touch. Nodes now populate the
  arena before they join. CPU fell from 6.6 to 2.7 s/GiB.
- The sliced herd took 16.7 s, because every cold byte passed through the one regional machine. With
  that change and owners bypassing a regional node that will not retain the chunk, it took 6.6 s (on
  64 machines, so the two gains were not measured apart).

## 64 and 288 machines

- Redirects beat the default tree on 64 machines (5.1 and 5.4 s against 5.7 to 7.9 s), since one slow
  interior host delays its subtree. On 288 they were still faster (7.3 and 7.8 s against 8.4 and
  9.0 s) but read 1.3 to 1.6 times the checkpoint from the source, against 1.02. The tree stayed.
- In `slow_peer`, 9.5% of reads missed a cache 16 times the dataset. The guess was an incomplete member
  list during the warm-up. The cause was an owner dropping a fetch whose requester had failed over.
- Above 256 machines tunnels are created on demand. A datagram to every machine each 15 s kept them
  open; with it, and a newer commit, the median read of `slow_peer` fell from 56 to 24 ms and the stall
  from 12.0% to 10.4%.

## 1,000 machines: three attempts, no clean result

1. The same periodic datagrams, now on a million paths, were followed by about 50 machines losing
   their links, before any Tidepool process ran. The links returned about a minute after the datagrams
   stopped. Carrying that device from 288 machines to 1,000 untested was a mistake.
2. Without them, raw TCP took 5.0 s. In the Tidepool herd one machine lost its links and the run timed
   out with 8 MiB undelivered.
3. Without the 50 affected machines, others lost their links instead, and one raw TCP run timed out too.
   The median Tidepool host took 9.6 s and the slowest 20 to 30 s. Publishing for `training_job` took
   58 s of a 90 s set-up limit, which was too short, so that job never started.

Link loss followed bursts of first contacts. Tidepool probably provokes it: at the start of a herd, and
for each manifest page, every host contacts the same owner before it learns to use the tree. Hosts that
then see no progress for a second read the source, which would explain the 1.6 to 1.9 times source
bytes. This was not confirmed from logs. The next step is to send first requests through the tree, or
through a few hosts per rack, so that no node is contacted by every host at once.

| 950 machines (858 hosts), commit bb05f90 | Result |
|---|---|
| `herd`: raw TCP; Tidepool | 5.4 s, 6.7 s and a timeout; 20.5 s, 30.3 s and a timeout |
| `nginx`; `direct` | 89% and 71% delivered after 60 s |
| `herd_sliced` | Timeout, with 1.9 times the source bytes |
| `slow_peer` stall: `null`; raw TCP; Tidepool; `direct` | 0.26%; 5.3%; 19.2%; 18.1% |

## Slow edges, on 64 machines

The simulator reproduced the first-contact storm, and [group directories](../design/restart-herd.md) removed it. On
64 machines that version took 7.3 to 12.9 s in five runs, against 4.7 s for raw TCP, with a median host of
5.8 s and almost no hedges. Sampling `ss -ti` on every machine showed why. One tree edge ran at 14 MiB/s for the whole
restore, with a 100 ms round trip and a small congestion window, while typical edges ran at 25 to 40. Its
subtree waited with idle CPUs. It never stalled, so nothing reacted. With children that move new
chunks off a congested edge, three runs on another 64 machines took 6.6 to 7.0 s, against 4.9 to 5.4 s for
raw TCP. Redirects alone remain faster there, at 6.0 to 6.2 s.

## 288 and 500 machines

On 288 machines the herd now takes 6.7 to 8.1 s without the periodic datagrams, where it took 7.8 to 8.3 s
with them. On 500, source bytes stayed at 1.00 and 1.01 times the checkpoint, and the median host took as
long as on 64.

Single hosts still lost 25 to 45 s in four of the six runs on 500 machines. One of those runs was raw
TCP, and one host was the slowest in two different scenarios. In that herd, at most 3 of 28,800 reads took
over 2.3 s. The guess is that such a machine cannot open new tunnels for a while, so that every
fallback, the source included, is unreachable. No logs were collected from it. If the guess is right, a
fetch whose hops are all first contacts could ask a neighbor that is already connected.

## 64 and 300 machines with TLS

From here on, figures are single runs unless several are given. Tidepool uses TLS, and raw TCP does not.

| | 54 hosts, commit 60103df | 269 hosts, with the [neighbor grid](../design/neighbor-grid.md) |
|---|---|---|
| `herd`: Tidepool; raw TCP | 8.3 to 9.3 s; 4.6 to 5.3 s | 8.3, 7.8 s; 5.5, 5.1 s |
| `slow_peer` stall: Tidepool; raw TCP | 7.2%; 4.1% | 10.5%; 4.85% |
| `training_job` stall | 0.06% | 0.11% |
| `shards` stall: warm; cold | 0.05%; 2.6% | Not run |
| `paused_shards` stall: Tidepool; raw TCP | 41%; 57% | Not run |

On the 54 hosts, 059ee5d took 7.2 s for the herd. The newer nodes populated their arena beside the job, which
cost 16 CPU s/GiB and also caused the cold stall. Commit a274713 fixed that.

## 1,000 machines with TLS, commit 0a75897

903 hosts, 62 source servers, 31 regional nodes and 3 metadata machines. Rows with an asterisk had 899 hosts,
after the failed set-ups below. No read failed or returned a wrong byte. Bold figures miss their target.
The herds and `training_job` started about 1 s after the last node, where earlier campaigns waited 4 s more.

| Scenario | Result | Reference | 059ee5d, on other machines |
|---|---|---|---|
| `herd` | **11.8, 11.8 s; source bytes 1.41, 1.08 times**; median host 10.3, 10.7 s | Raw TCP 5.8, 5.8 s | 9.8, 10.8 s; 1.02, 1.00 times |
| `herd` without TLS * | **12.9 s; 1.03 times**; median host 7.1 s | | |
| `herd` on `nginx`; `direct` * | | 79% and 39% delivered at the timeout of 60 s | |
| `herd_sliced` | **12.3 s**; 1.01 times | | 11.0 s |
| `slow_peer` | **13.3% stall; 8.2% hedged** | Raw TCP 4.96% | 17.1%; 9.4% |
| `training_job`, with its partition | 0.17% stall; worst step 7 ms; first step 11.2 s | Not run | One step stalled 6.6 s |
| `shards`, cold, half the dataset * | **11.2% stall; first step 16.3 s** (median host 7.5 s) | | |
| `shards`, warm | Not measured | | 0.18% |
| `paused_shards` * | 58.9% stall. Steps with a paused peer took 3.1 and 3.3 s, the others 2.9 to 4.2 s | Not run | |

- **Opening a version is slow at this size.** It took 0.9 to 1.4 s on the median host of a herd and up to 3.2 s,
  against 0.12 s with 269 hosts. In `slow_peer` the median was 5.8 s, and in `shards` the worst was 9.2 s.
  Each metadata machine has one core for its node, etcd and 900 tunnels. Heartbeats and etcd requests timed
  out there. TLS is not the only cause: without it, the slowest open took 4.1 s.
- **TLS costs the herd's median host about 3.4 s,** with 5.4 against 3.0 CPU s/GiB. The slowest hosts logged
  no failed fetch. The extra source bytes are not isolated; 394 and 193 MiB had failed over.
- **The cold `shards` stalled only in steps 2 and 3,** for 3.1 and 0.9 s. The source sent two steps' bytes in
  two seconds then. That is each host's fourth sequential read, so read-ahead starting on every host at once is
  the likely cause. No run without read-ahead confirmed it. With half the dataset, only 8 of the 16 steps are cold.

### Two set-ups failed

1. The first `training_job` did not finish its warm-up. One source machine, with three times its neighbor's
   steal time, timed out its clients for the last minute of the set-up. It had accepted 29,449 connections and overflowed
   its listen queue 13,827 times; its neighbor had 6,015 and none. The clients logged timeouts of 3 s, which is the limit
   for a connection with its TLS handshake. Probably the abandoned handshakes kept the core saturated, so that the
   server could not recover. That is not proven, and not fixed. The run in the table used that machine as a regional node.
2. Publishing the 113 GiB of `shards` was stopped after three minutes. Two source machines and a host had lost their
   tunnels. The source that was inspected had no idle CPU and 2,209 connections, because every publisher uploads to every
   source server. These three machines and the slow one were left out afterwards.

## 50 machines with up to 8 cores, commit cd552a7

**Power loss.** Ten machines ran the chaos load without TLS. The source lost power 3 times, all three metadata
machines with their etcd members twice, one of them once, and all four machines together twice. Each loss came within
0.9 s of an acknowledged commit. The checker found no violation in 36,020 reads. Of 1,243 acknowledged versions,
1,232 were verified in the source without damage. The other 11 belonged to the dataset with retention.

**Simulation.** Of seeds 0 to 9,999, four fail: 1026, 1108, 4903 and 7739, also at 3da6469. In each, a commit is
acknowledged 2 to 20 ms after a source restarts on a wrong disk. Reads of that version then fail with status 404 where they
should wait for the original disk. No version is lost.

**`simulate_reads`,** single runs. Herds use `--tables 1`, and pauses `--memory-mib 12 --steps 8 --reads-per-step 2`.
Fast herds use `--link-mib-s 25000 --source-mib-s 25000 --capacity 1GiB --segment-size 1MiB`, the others `--segment-size 128KiB`.

| Run | 4,096 hosts | 16,384 hosts |
|---|---|---|
| Herd, 25 MiB/s | 32 MiB: 2.16 s for a floor of 1.28 s; source bytes 1.000 times | 4 MiB: 1.14 s; **source bytes 2.25 times, 10% failed over**. 8 MiB: not finished in 720 s |
| Fast herd, starting within 0.3 s | 32 MiB: 0.31 s; 1.000 times | 16 MiB: 0.30 s; 1.000 times |
| Fast herd, starting at once | 32 MiB: 0.08 s; 1.000 times | 8 MiB: 0.31 s; 1.000 times |
| Pause, 100 MiB/s | p99.9 22 ms, worst read 46 ms; 0.03% hedged | Exceeded 32 GiB of memory |
| Pause, 25,000 MiB/s | p99.9 0.8 ms, worst read 41 ms; 0.04% hedged | Out of memory beside another run |

`pause` ignores `--link-mib-s`, so the last row used a temporary change that applies it. Its 4,096-host run left out
`--capacity 1GiB`, with which the workload's overlapping chunks share few stripes and owners; with it, the median read took 2.7 s
and the worst 33 s. That concentration is the likely cause, and was not confirmed.

**Sweep.** Seeds 7000 to 7039 ran with TLS, each on its own machine. 8 cores for up to 48 hosts may inflate the stalls.

| Commit | Met both targets (36 required) | Stalled over 3% | Did not finish |
|---|--:|--:|--:|
| cd552a7 | 23 | 5, up to 72% | 3 |
| 3da6469 | 24; eight more missed only the source bytes | 4, up to 62% | 2 |

- Seeds 7034 and 7038 fail because the source server stops answering handshakes, as they did in 24 of 26 reruns and on 059ee5d.
  Each concurrent source request has its own connection. When the announced small objects start, the server goes from 540 to
  between 13,000 and 25,000 connections, and clients give up their TLS handshakes after 3 s. Without TLS, the runs finish with 5 to 15% stall.
- Seed 7018 stalled 63% and 55% at cd552a7, against 9% and 12% on 059ee5d. At 3da6469, four runs stalled 0.1 to 7.5%.
- At 3da6469, seed 7034 finished with 15% stall, 7038 failed again, and 7035 was stopped after 150 s. The excess source bytes are not isolated.
