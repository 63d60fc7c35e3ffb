# Starting a herd, and trees for slices

This entry describes discovery, which [declared groups](declared-groups.md) have since replaced.

**Problem.** On 950 one-core machines the herd took 20 to 30 s, against 5 to 7 s for raw TCP, and read 1.6
to 1.9 times the checkpoint from the source. A first contact between two machines was slow there. Sliced
restores, which used only redirects, took 1.57 times their floor on one machine.

## Reproducing it

The simulator had free connections and no metadata. It now has both:

```sh
simulate_reads herd --hosts 858 --data-mib 256 --tables 64 --link-mib-s 50 --rate-spread 3 \
  --source-mib-s 2000 --regional-nodes 16 --memory-mib 256 --latency-ms 0.5 \
  --setup-cost-ms 10 --setup-delay-ms 30
```

The two set-up figures are estimates from the real runs, not measurements. That run took 13.1 s and read
21.9 times the checkpoint, so the model overstates the source reads. One host was contacted by all 857
others, and the median host contacted 132. There were two causes: owners detected a herd only after half
of the hosts had contacted them, and checksum tables never used the trees.

## Options

| Option | Decision |
|---|---|
| Send the first fetches of every version through the tree | Not built: at the start of a scan, every host's different chunks would cross the root |
| A relay for each group | Not built, for the same reason on a smaller scale |
| A directory for each group, which only redirects | Chosen. It costs a scan one round trip on its first 32 fetches |
| Keep each redirect parent without asking the owner | Not built: a host with two children would upload twice its download for the whole restore |
| Grow a double tree in arrival order | Not built: with no spare upload, each host's parent is the previous arrival, and the depth is linear |
| A census, then fixed trees over each cohort | Chosen. The cohort is closed before anyone uses it, so all members compute the same trees |

## Changes

Simulated with the network above, one seed each. Rows with other sizes are not comparable.

| Change | Run | Time | Source | Largest fan-in |
|---|---|--:|--:|--:|
| Before | 858 hosts, 32 MiB | 9.27 s | 30.3 | 857 |
| Directories, census, metadata in trees, open neighbor connections (made together) | | 4.97 s | 7.6 | 492 |
| First contacts have their own hedge delay | | 1.33 s | 1.04 | 92 |
| Before | 257 hosts, 4 slices of 96 MiB | 3.63 s | 1.42 | 214 |
| Directories and census | | 3.25 s | 1.00 | 75 |

The third row was a surprise. Fast replies on open connections had brought the hedge delay down to 20 ms,
so every first contact was hedged with another first contact, which slowed all the others.

With all changes, the command above takes 6.0 s and reads 1.02 times the checkpoint. With a start spread of
2 s and 1% of hosts cut off for 2 s it reads 1.31 times, which is not diagnosed.

On equal 25 MiB/s links, cohort trees took 128 simulated hosts from 1.51 to 1.31 times the floor with 4
slices, and from 1.44 to 1.40 with 16. With 8 hosts a slice, the owners' copies are most of what remains.

## The cost of large simulations

The guess was that copying and verifying bytes dominates. At 1,024 hosts, copies, comparisons and checksums
take 23% of the time, and the rest is spread over timers, allocation and coroutines for each segment. The
one cost that grows with the cluster was the ranking of members, five times for each miss; it now runs
twice. Larger segments save at most a third of the CPU time, and at 260 KiB they distort the result.

## What failed

- **Starting the census after 8 redirects.** The first two readers of a slice are never redirected, and
  reports queued behind data. Every host now reports its first 16 chunks, even in a scan.
- **Matching reports against the first sample only.** In one real run, 22 of 128 hosts formed a second
  cohort. The likely cause is another order of their first reads, so a batch now keeps the union.
- **Leaving the cohort at the first decline.** With 64 MiB caches, parents decline now and then, and 4
  slices took 1.8 to 2.3 times the floor. A host now leaves after 32 more declines than successes.
- **A window of 32 MiB**, to hide the owner's latency: real `herd_sliced` went from 1.62 to 1.85.
- **Owners deciding alone that a restore is running.** An owner that had not started reading let a slow
  regional node queue its first chunks, and one real `herd_sliced` took 1.87. Requests now carry the flag
  through the owner, and the next run took 1.44. The census timing changed between them too, and the
  machine was heavily loaded.
