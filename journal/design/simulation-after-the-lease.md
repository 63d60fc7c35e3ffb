# The simulation after the lease and the adoption

## Problem

An audit counted the events of seeds 0 to 47, and disabled each recovery rule in turn. A recovery now waits for the lease, which used up
the 60 s of faults. The second cluster neither changed anything nor adopted, so the simulation passed without the lease check.

## Options

| Simulation | Recoveries | Reads with a time bound | Takeovers |
|---|---|---|---|
| 1f1213b | 80 | 20,242 | 5 |
| A lease of 8 s | 44 | 15,892 | 6 |
| Isolated takeovers, a lease of 0.5 to 8 s, 80 s of faults | 74 | 15,641 | 48 |
| A lease of 2 to 8 s, since the configuration refuses less; 110 s | 86 | 19,427 | 58 |
| 125 s | 83 | 18,933 | 67 |
| One more reader (chosen) | 81 | 32,063 | 59 |

The counts are noisy: any change draws other faults for each seed, and a seed with source faults has few bounded reads. For the
same reason, the seeds that `simulation_test.cc` lists by number need not replay the races that they once found.

The second cluster now publishes, and then lists through the first. A wrapper of its source store sees each deletion, so rule 1 is checked
without the collector's own report. The first cluster's nodes have no such check, because a deletion does not show the epoch that issued it.

## Finding

In 8 of 1,000 seeds, an open missed an acknowledged version. A cluster that was cut off from a takeover answered `not_found` for a number that its
successor had published, because opens by number needed no lease. An open that finds nothing now needs it.

## Numbered regression seeds

A model-run audit found that the four seeds which once replaced the source's disk (17 times in all) no longer did, because the new
draws shifted every run. They still passed. `SingleFaultTest` now names its fault, and asserts that a disk was replaced. It is not
shown to replay the original interleavings, which `source_identity_test.cc` and `rollback_test.cc` force.
