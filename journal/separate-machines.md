# Scaling out on separate machines

The machines have one core, and their network is a mesh of user-space tunnels that uses that core.
All figures are for the 256 MiB herd unless stated. The final ones are in docs/performance.md.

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
