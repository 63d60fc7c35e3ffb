# Falling back to the source when CPUs are short

**Problem.** A herd on 899 one-core hosts read the checkpoint 1.24 to 1.84 times. With every timeout 2 s
longer it read it once, so the extra bytes came from false timeouts. The 1 s bound leaves no room for longer ones.

## Reproduction

Real processes on too few cores were too noisy: 96 hosts on 4 shared cores never formed a tree, and the
run failed in the harness. The simulator models no CPU time, so it got `--starved`: a node runs for half of the
time, in slices of up to 200 ms. The figures are source bytes per checkpoint byte, for seeds 1 and 2 of

    simulate_reads herd --hosts 128 --data-mib 64 --link-mib-s 40 --source-mib-s 1000 --regional-nodes 4 \
      --tables 1 --memory-mib 128 --capacity 1GiB --segment-size 256KiB --latency-ms 1 \
      --setup-cost-ms 3 --setup-delay-ms 60 --starved FRACTION

| Change, each added to those above | A tenth starved | All starved |
|---|--:|--:|
| None | 1.10, 1.12 | 3.82, 6.91 |
| One probe block for the engine, not for each fetch; a pause of the tree's height times the p90 latency | 1.10, 1.12 | 3.77, 5.40 |
| The pause follows the lateness of this request's own statuses | 1.10, 1.26 | 1.42, 2.00 |
| In a restore, a failover past the last node pauses in the same way | 1.00, 1.11 | 1.95, 1.17 |

Seeds vary by more than the last step gains, so only the third row is a clear gain.

## Wrong guesses

- I expected timeouts in the steady flow, from progress that ages on its way down a deep tree. A trace put 96% of
  them in the first 1.5 s, before any payload had crossed the tree.
- I expected nodes to be the duplicate readers. Three quarters were client processes whose node was answering: a
  node does not count the time in which it did not run, and its client does.
- The p90 of first replies is useless at the start of a herd, when it has one or two samples. A request that has
  timed out has nine samples of its own, because statuses are due every 100 ms. The second longest delay is used, so
  that one pause of a node lengthens nothing and the fault tests keep their bound.
- With a tenth starved, the extra bytes were no timeouts at all. An owner's first contact with a regional node took over
  300 ms, the owner failed over to the source, and both read the stripe.

## Rejected on paper

- **A waiter defers when an ancestor says that it reads the source.** If that ancestor is cut off from the source, its whole
  subtree times out at once, and `IsolatedRelayTest` exists for that case.
- **A slow start for fallback reads.** Small windows make one chunk a bulk transfer, and the tests bound its completion.

## What it costs

A fetch still reaches the source within 1 s. If it is part of a bulk transfer or a restore, and its upstream keeps
answering late, the engine then reads only ten blocks a second until a report could have crossed the tree. With
punctual statuses that is one pause of 20 ms, as before.

The neighbor grid took a stalled host for an idle one, since it started no fetch, and opened 40 connections on each. It now
waits until no fetch runs: the median host of the starved herd contacts 25 to 31 hosts instead of 64.

## Waiting requests

48,000 cold reads of 16 KiB grew a regional node of 256 MiB to 764 MiB. A waiting request takes 12 to 20 KiB, a window of 16 MiB admits
1,024 of them, and a regional node holds those of every host. No bound on the requesters can fix that, so the node declines misses
beyond its own count, and windows charge a request at least 64 KiB. The peak became 332 MiB, and 320 MiB with multiplexed
source requests. The count was then halved for slack.
