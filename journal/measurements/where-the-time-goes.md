# Where the time goes

**Question.** Snapshots had run only on one machine. In the main job at the largest size that we can get, are the hosts busy, waiting, or held up by a few, in the
start, the steps, the snapshots, the durable saves and the restarts? And what were the single hosts that [lost 25 to 45 s](separate-machines.md#288-and-500-machines) waiting for?

Each table is one run with `--timeline --tls`; [benchmarks.md](../../docs/benchmarks.md#timeline) defines the columns, and [timeline](../design/timeline.md) has the method's limits.
Rows of phases that only repeat their neighbor's times are left out. No read failed or returned a wrong byte in any run.

## Four ranks on each of 96 hosts

**This is 0.6% of the full size of 16,384 hosts:** 118 machines with four cores, at 0ad41b1a. `cluster/rack_loss_job.toml` ran with 384 ranks and two threads in each node, and lost a rack of 8 hosts during a durable save.
[Racks and power loss](racks-and-power-loss.md) has the method and the other runs. A row's host has finished when its last rank has. The limit and the link column use 226 MiB/s, the median host's rate with raw TCP.

- Wall time 83.7 s, 1.20 times the limit: 64.00 s for computation; 8.34 s for start; 1.00 s for restart delays; 7.35 s for restarts; 2.00 s for repeated steps; 0.37 s for stalls and blocking saves; 0.60 s for interrupted steps, barriers and the last save.
- Limit 69.5 s: 64.00 s for computation; 1.00 s for restart delays; 2.27 s for the restore, 512 MiB over a link of 226 MiB/s; 2.27 s for 1 restores of a new host, 512 MiB over a link of 226 MiB/s.
- Median, p99 and worst request: read (ms) 415, 2,910, 4,680; open (s) 0.062, 0.441, 0.633; blocking save (ms) 1.59, 7.37, 30.2.
- CPU seconds: cache 1,177.1, client 248.0, source 150.0, regional 77.3, harness 59.9, etcd 30.3, meta 16.2.

| Phase | Half, s | 90%, s | Last, s | User | Kernel | Other CPU | Link | Disk | Waiting | For | Cores: metadata (etcd), source | Source MiB/s: read, written | The last 10% |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| join | 0.564 | 0.64 | 0.692 | 3% | 1% | 10% | 10% | 0% | 85% | metadata | 3.01 (1.28), 1.20 | 925, 0 | 7 more work, 2 waiting for others. Host 5: more work, 0.116 against 0.068 CPU s, 42.6 against 13.3 MiB, 3 retransmissions |
| open | 0.834 | 0.934 | 1.03 | 11% | 5% | 35% | 68% | 1% | 29% | metadata | 3.22 (1.36), 1.95 | 2,191, 0 | 7 started late, 2 slower machine. Host 51: slower machine, 0.446 against 0.191 CPU s, 75.1 against 93.7 MiB, 54 retransmissions |
| restore | 4.69 | 5.1 | 8.04 | 11% | 5% | 38% | 74% | 0% | 26% | data (peer 81%, memory 11%, source 8%) | 2.11 (0.28), 1.38 | 1,160, 0 | 5 waiting for others, 4 slower machine. Host 69: waiting for others, 3.26 against 1.93 CPU s, 1,057 against 1,196 MiB, 150 retransmissions |
| vote | 8.08 | 8.08 | 8.09 | 1% | 0% | 4% | 4% | 0% | 94% | votes | 1.73 (0.12), 0.48 | 206, 0 | |
| first step | 8.28 | 8.31 | 8.34 | 7% | 31% | 27% | 42% | 2% | 34% | data (peer 63%, source 32%) | 2.01 (0.76), 1.43 | 1,537, 0 | |
| restart 1: join | 0.246 | 0.28 | 0.765 | 3% | 2% | 10% | 13% | 0% | 83% | metadata | 2.06 (1.27), 1.04 | 1,079, 0 | 8 started late, 1 slower machine. Host 100, a spare: started late by 0.616 s |
| restart 1: open | 0.318 | 0.364 | 1.28 | 7% | 4% | 23% | 36% | 1% | 60% | metadata | 2.10 (1.25), 1.78 | 2,001, 0 | 7 started late, 1 slower machine, 1 waiting for others. Host 103, a spare: started late by 0.521 s, 6 retransmissions |
| restart 1: restore | 4.79 | 5.85 | 7.26 | 10% | 5% | 36% | 65% | 0% | 35% | data (peer 79%, source 11%, memory 9%) | 0.69 (0.30), 1.06 | 592, 10 | 6 waiting for others, 3 slower machine. Host 30: waiting for others, 2.64 against 2.32 CPU s, 1,624 against 1,276 MiB, 281 retransmissions |
| step's data, median of 31 | 0.002 | 0.004 | 0.011 | 9% | 4% | 26% | 48% | 2% | 48% | data (peer 51%, source 43%, regional 5%) | 0.92 (0.21), 1.25 | 1,644, 4 | |
| step's data, worst (at 48.5 s) | 0.003 | 0.039 | 0.039 | 7% | 4% | 36% | 19% | 3% | 52% | data (source 46%, peer 43%, regional 11%) | 1.14 (0.25), 1.24 | 1,096, 0 | |
| save, blocking, median of 15 | 0.002 | 0.005 | 0.016 | 9% | 4% | 25% | 50% | 2% | 48% | previous save | 0.80 (0.19), 1.20 | 1,587, 0 | |
| snapshot, median of 14 | 0.847 | 0.85 | 0.857 | 5% | 3% | 19% | 35% | 0% | 63% | copies | 1.16 (0.21), 1.58 | 1,195, 281 | |
| durable save, median of 2 | 1 | 1.77 | 3.46 | 3% | 2% | 12% | 15% | 0% | 82% | source | 1.71 (0.65), 2.10 | 294, 787 | |
| whole job | | | | 3% | 2% | 13% | 17% | 0% | 82% | the step's end, and data (peer 65%, source 26%, memory 5%) | 1.12 (0.22), 0.95 | 643, 111 | |


| Loss above the limit | Seconds | Kind | Evidence |
|---|--:|---|---|
| Restores, until the median host has finished | 3.8 | **Waiting** for the slowest member of each tree | The links are 63 to 72% busy, and the cores about 50%. With redirects and no tokens, the median host is within 1.13 times raw TCP |
| Their tails | 5.8 | **The tail** | The last hosts are one reader group. Without trees, they are the machines that lose half of their cores to the hypervisor, and the job takes as long |
| The repeated step | 2.0 | The interval | One step, with a snapshot every second one |
| Join and open | 1.2 | Waiting for the metadata machines | The busiest uses 2 to 3.2 of its four cores |
| Stalls, saves, barriers and first steps | 1.3 | The tail | The slowest of 384 ranks, in each step |

## The main job on 500 machines, commit d98d3428

**This is 2.6% of the full size of 16,384 hosts.** At most 1,000 machines can be borrowed, and a request for 1,000 was refused in favor of 500.
`cluster/snapshot_job.toml` ran with 432 ranks, 5 spares, 31 source servers, 15 regional nodes and 3 metadata machines. Each rank saves 8 MiB every third step, durably
every fifteenth, and restores 128 MiB that 16 ranks share. Restart 1 follows the loss of one host, and restart 2 that of four.

Each machine has one core, whose speed varies up to twofold between machines. The network is a mesh of user-space tunnels that uses that core: it is most of "other CPU".
Raw TCP, just before, took 2.77 and 2.61 s for 256 MiB on the median host and 5.14 and 4.44 s on the slowest, with 88% of the core in the kernel and the tunnel.
The limit and the link column use the median's 95 MiB/s.

- Wall time 132.1 s, 1.29 times the limit: 96.00 s for computation; 9.54 s for start; 2.00 s for restart delays; 12.96 s for restarts; 8.00 s for repeated steps; 0.96 s for stalls and blocking saves; 2.64 s for interrupted steps, barriers and the last save.
- Limit 102.0 s: 96.00 s for computation; 2.00 s for restart delays; 1.35 s for the restore, 128 MiB over a link of 95 MiB/s; 2.69 s for 2 restores of a new host, 128 MiB over a link of 95 MiB/s.
- Median, p99 and worst request: read (ms) 628, 1,780, 3,350; open (s) 0.254, 1.06, 1.38; blocking save (ms) 0.742, 6.4, 160.
- CPU seconds: cache 1,775.8, client 292.3, source 220.8, regional 86.3, harness 76.5, meta 43.4, etcd 25.7.

| Phase | Half, s | 90%, s | Last, s | User | Kernel | Other CPU | Link | Disk | Waiting | For | Cores: metadata (etcd), source | Source MiB/s: read, written | The last 10% |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| join | 2.25 | 3.54 | 3.62 | 2% | 1% | 16% | 6% | 0% | 81% | metadata | 0.98 (0.15), 0.54 | 838, 0 | 23 waiting for others, 20 more work. Host 179: waiting for others, 0.974 against 0.35 CPU s, 25.3 against 6.54 MiB, 5 retransmissions |
| get the state | 2.95 | 3.83 | 4.07 | 5% | 3% | 30% | 20% | 0% | 62% | metadata | 0.97 (0.18), 0.73 | 1,337, 0 | 43 started late. Host 115: started late by 1.32 s, 16 retransmissions |
| open | 3.23 | 3.94 | 4.5 | 7% | 5% | 36% | 26% | 0% | 52% | metadata | 0.97 (0.18), 0.74 | 1,367, 0 | 43 started late. Host 179: started late by 1.1 s, 13 retransmissions |
| restore | 6.68 | 7.42 | 8.84 | 12% | 6% | 58% | 46% | 0% | 24% | data (peer 80%, memory 9%, source 9%) | 0.76 (0.11), 0.62 | 1,145, 0 | 24 started late, 16 slower machine, 3 waiting for others. Host 179: started late by 1.27 s, 57 retransmissions |
| vote | 8.9 | 8.9 | 8.92 | 1% | 1% | 15% | 4% | 0% | 83% | votes | 0.58 (0.05), 0.49 | 579, 0 | |
| first step | 9.3 | 9.51 | 9.54 | 7% | 24% | 30% | 8% | 0% | 39% | data (source 52%, peer 38%, regional 11%) | 0.98 (0.18), 0.74 | 1,552, 0 | 43 started late. Host 59: started late by 0.237 s |
| restart 1: join | 0.922 | 1.13 | 2.23 | 2% | 1% | 20% | 5% | 0% | 77% | metadata | 0.96 (0.14), 0.42 | 191, 0 | 29 more work, 10 waiting for others, 3 slower machine, 1 started late. Host 394: more work, 1.08 against 0.171 CPU s, 46.1 against 3.9 MiB, 2 retransmissions |
| restart 1: open | 1.32 | 2.12 | 2.26 | 5% | 2% | 31% | 21% | 0% | 62% | metadata | 0.99 (0.12), 0.48 | 534, 0 | 34 waiting for others, 7 more work, 1 slower machine, 1 started late. Host 394: started late by 1.3 s |
| restart 1: restore | 5.32 | 5.92 | 6.57 | 10% | 5% | 57% | 47% | 0% | 27% | data (peer 76%, memory 13%, source 10%) | 0.83 (0.07), 0.44 | 347, 0 | 25 started late, 10 slower machine, 7 waiting for others, 1 more work. Host 211: started late by 0.711 s, 55 retransmissions |
| restart 1: vote | 6.63 | 6.63 | 6.64 | 1% | 2% | 16% | 3% | 0% | 81% | votes | 0.66 (0.05), 0.37 | 115, 0 | |
| restart 2: join | 0.564 | 0.81 | 1.81 | 2% | 1% | 18% | 1% | 0% | 80% | metadata | 1.00 (0.17), 0.38 | 156, 0 | 33 waiting for others, 10 more work. Host 436, a spare: waiting for others, 0.675 against 0.086 CPU s, 44.3 against 0.032 MiB, 5 retransmissions |
| restart 2: open | 1.15 | 1.56 | 2.62 | 4% | 2% | 30% | 16% | 0% | 64% | metadata | 1.01 (0.16), 0.52 | 736, 0 | 39 started late, 4 more work. Host 436, a spare: started late by 1.25 s, 20 retransmissions |
| restart 2: restore | 4.96 | 5.49 | 6.19 | 10% | 5% | 57% | 46% | 0% | 28% | data (peer 81%, memory 9%, source 9%) | 0.92 (0.09), 0.42 | 304, 0 | 19 waiting for others, 17 slower machine, 7 started late. Host 260: waiting for others, 3.03 against 2.67 CPU s, 364 against 321 MiB, 102 retransmissions |
| restart 2: vote | 6.26 | 6.3 | 6.3 | 1% | 2% | 18% | 3% | 0% | 79% | votes | 0.71 (0.06), 0.36 | 132, 0 | |
| step's data, median of 49 | 0 | 0 | 0.011 | 6% | 3% | 38% | 24% | 0% | 52% | data (source 67%, peer 25%, regional 7%) | 0.67 (0.08), 0.61 | 1,514, 33 | |
| step's data, worst (at 27.6 s) | 0.001 | 0.002 | 0.173 | 11% | 8% | 61% | 48% | 0% | 20% | data (source 62%, peer 30%, regional 8%) | 0.98 (0.10), 1.02 | 81, 0 | 31 more work, 7 slower machine, 5 waiting for others during pause_cache. Host 22: slower machine, 0.127 against 0.001 CPU s, 0.035 against 0.082 MiB |
| save, blocking, median of 15 | 0.001 | 0.002 | 0.031 | 6% | 4% | 40% | 27% | 0% | 50% | previous save | 0.67 (0.07), 0.59 | 1,466, 0 | |
| snapshot, median of 14 | 0.774 | 0.792 | 0.809 | 3% | 2% | 30% | 16% | 0% | 65% | copies | 0.71 (0.08), 0.63 | 1,104, 2 | |
| snapshot, worst (at 94.0 s) | 1.36 | 1.38 | 1.4 | 2% | 1% | 24% | 10% | 0% | 73% | copies | 0.61 (0.09), 0.54 | 640, 0 | |
| durable save, median of 3 | 3.02 | 3.97 | 7.95 | 2% | 1% | 21% | 5% | 0% | 76% | source | 0.81 (0.15), 0.65 | 300, 437 | |
| durable save, worst (at 81.9 s) | 2 | 3.35 | 7.99 | 2% | 2% | 22% | 6% | 0% | 74% | source | 0.78 (0.18), 0.75 | 450, 434 | |
| whole job | | | | 2% | 1% | 23% | 8% | 0% | 73% | the step's end, and data (peer 61%, source 29%, memory 7%) | 0.62 (0.08), 0.53 | 566, 79 | |

### What it implies

The steps are not the problem: 49 of them lost 1 s in all, and a save blocks the median rank for 0.7 ms. The 30 s above the limit are the three starts and the repeated steps.

| Loss above the limit | Seconds | Kind | Evidence |
|---|--:|---|---|
| Restores, from the median host's open to the vote | 12 | **Busy**, with a tail of 1.2 to 2.2 s | The median host needs 3.5 to 3.9 s for 128 MiB, against 1.35 s. Its core is 72 to 76% busy, and Tidepool's processes have 15 to 18%. It receives 152 to 170 MiB for 136, and a byte costs 1.7 times the CPU time that it does in a herd. Nodes accepted 233 connections each, so first contacts are the likely cause; that is not isolated |
| Repeated steps | 8 | The interval | Two steps for each failure, with a snapshot every third. A snapshot completes in 0.8 s, so one for each step would fit |
| Join and open, until the median host restores | 6 | **Waiting** for the metadata machines | Hosts are 80% idle in the join, and finish in a few groups, one for each batch. The busiest metadata machine has no idle time. Its node and etcd use 25 to 50% of the core, and the tunnel and the hypervisor the rest |
| The last durable save, and the steps that a failure interrupts | 3 | Waiting | No byte reaches the source in a save's first second. The bytes then take 3 to 4 s, and the commit follows the last by over 2 s |

- **The control plane's steady traffic would not scale.** Each metadata machine receives 650 to 1,000 KiB/s from 447 nodes, and the three metadata nodes use 0.3 cores together.
  In proportion, 16,384 hosts would need 11 cores.
- **Three quarters of the token bytes came from the source,** although the caches are 0.77 times the dataset. A restore of 128 MiB passes through 32 MiB of memory. On 16 hosts of one machine,
  one restore raised the misses of two epochs from 34% to 43%, with or without announcements. The rest of the difference is not isolated. A real host's flash is much larger than its slice.
- **etcd lost its leader once,** during the set-up, and every rank logged that it waited for a pin. It shares its one core with a metadata node and the tunnel.
- Wrong guess: with 32 ranks, each durable save committed 1.8 s after 90% of its bytes, which looked like the delay of 2 s before another metadata node takes a commit over. The audit log of a local run shows
  one commit that starts at once. On one machine the gap is 0.6 to 0.8 s with the source's latency of 20 ms, and 0.1 to 0.2 s without it, so it is serial requests to the source.

### The reads that waited 25 to 45 s

They did not recur. Four herds of 256 MiB on 450 hosts took 5.4, 5.4, 5.4 and 6.1 s, with 1.00 times the checkpoint from the source, and the worst of 115,200 reads took 1.7 s.
The main job's worst read took 3.4 s. Every machine logged, each second, its sockets that repeated a SYN or had retransmitted three times in a row. The herds and raw TCP had none.
In the main job, 99% of the entries were for the five destroyed hosts, and the others began after the first restart. So the earlier guess, a machine that cannot open new tunnels, is neither confirmed nor refuted.

## The same job after the first changes, commit bf1b25a4

The changes were a tree for the locations of shared parts, overlapped checks in a commit, and reads that leave a slow holder. These are 500 other machines, on which raw TCP was 20% faster: 114 MiB/s.
The job ran twice, with one-core and then with four-core metadata machines, to isolate the wait for them.

| One run each | d98d3428 | bf1b25a4 | bf1b25a4, four-core metadata |
|---|---|---|---|
| Wall time; limit, s | 132.1; 102.0 | 126.0; 101.4 | 122.6; 101.4 |
| Time to the first step: the start; the restarts, s | 9.5; 6.7, 6.3 | 7.9; 4.8, 6.1 | 5.1; 6.2, 3.9 |
| The median host has opened, s | 3.2; 1.3, 1.2 | 2.9; 0.5, 0.8 | 0.6; 0.2, 0.2 |
| Its restore, in multiples of raw TCP's time | 2.6; 2.9, 2.8 | 2.6; 2.8, 2.8 | 2.8; 2.7, 2.7 |
| Median snapshot; durable save, s | 0.81; 8.0 | 0.71; 5.3 | 0.56; 5.1 |

- **The wait in the join and the open is the metadata machines' CPU.** Four cores remove three quarters of it. The metadata node's one thread is then 82 to 91% busy for the first half second
  with 432 ranks, so that thread is the next limit. The join's protocol was therefore left alone. Answering a repeated join from the cached record would save requests to etcd, but could admit a reused attempt token.
- **The restore did not improve,** and remains the largest loss: 2.7 times the link's limit on the median host, where a herd takes 1.5 times. What stands in the way is CPU time for each byte on the host's one core, three quarters of it outside Tidepool's processes,
  and the 12 to 25% more bytes that a host receives than it reads. Fewer distinct peers for each slice is the untested next step.
- **One slow machine sets a restart's time.** In the two restarts of over 6 s, the last host finished 1.6 and 2.6 s after the 90%. The hypervisor had taken its core for 3.3 and 3.8 s. Every rank must receive its own slice, so only a faster or replaced machine removes that.

With four-core metadata machines, whose column of cores includes up to two that the hypervisor took:

- Wall time 122.6 s, 1.21 times the limit: 96.00 s for computation; 5.12 s for start; 2.00 s for restart delays; 10.14 s for restarts; 8.00 s for repeated steps; 1.07 s for stalls and blocking saves; 0.32 s for interrupted steps, barriers and the last save.
- Limit 101.4 s: 96.00 s for computation; 2.00 s for restart delays; 1.12 s for the restore, 128 MiB over a link of 114 MiB/s; 2.25 s for 2 restores of a new host, 128 MiB over a link of 114 MiB/s.
- Median, p99 and worst request: read (ms) 544, 1,380, 3,770; open (s) 0.021, 0.153, 0.359; blocking save (ms) 0.71, 4.58, 108.
- CPU seconds: cache 1,360.1, client 240.9, source 171.5, regional 67.8, harness 43.7, meta 42.8, etcd 38.3.

| Phase | Half, s | 90%, s | Last, s | User | Kernel | Other CPU | Link | Disk | Waiting | For | Cores: metadata (etcd), source | Source MiB/s: read, written | The last 10% |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| join | 0.477 | 0.689 | 0.814 | 5% | 2% | 23% | 8% | 0% | 71% | metadata | 3.18 (1.23), 0.59 | 1,456, 0 | 42 more work, 1 waiting for others. Host 361: more work, 0.652 against 0.101 CPU s, 39.1 against 3.68 MiB, 13 retransmissions |
| get the state | 0.546 | 0.773 | 0.975 | 10% | 4% | 37% | 26% | 0% | 49% | metadata | 3.18 (1.29), 0.70 | 1,719, 0 | 43 started late. Host 361: started late by 0.336 s, 7 retransmissions |
| open | 0.637 | 0.803 | 1.07 | 11% | 5% | 41% | 32% | 0% | 42% | metadata | 3.18 (1.31), 0.75 | 1,847, 0 | 41 started late, 2 more work. Host 361: started late by 0.428 s, 4 retransmissions |
| restore | 3.73 | 4.12 | 4.9 | 11% | 5% | 58% | 43% | 0% | 26% | data (peer 83%, source 12%) | 1.25 (0.31), 0.77 | 1,508, 0 | 26 slower machine, 14 waiting for others, 3 started late. Host 52: slower machine, 3.88 against 2.33 CPU s, 223 against 284 MiB, 53 retransmissions |
| vote | 4.93 | 4.94 | 4.96 | 1% | 0% | 13% | 2% | 0% | 86% | votes | 1.02 (0.17), 0.38 | 260, 0 | |
| first step | 5.07 | 5.07 | 5.12 | 11% | 16% | 36% | 13% | 0% | 37% | data (source 51%, peer 41%, regional 8%) | 1.22 (0.49), 0.66 | 1,851, 0 | |
| restart 1: join | 0.052 | 0.211 | 0.44 | 6% | 2% | 22% | 10% | 0% | 70% | metadata | 2.63 (1.09), 0.57 | 1,061, 0 | 32 waiting for others, 11 more work. Host 281: more work, 0.256 against 0.02 CPU s, 3.36 against 0.801 MiB, 2 retransmissions |
| restart 1: open | 0.191 | 0.307 | 0.775 | 10% | 4% | 37% | 24% | 0% | 50% | metadata | 2.79 (1.16), 0.66 | 1,512, 0 | 38 started late, 4 more work, 1 slower machine. Host 281: more work, 0.321 against 0.014 CPU s, 7.39 against 1.1 MiB, 5 retransmissions |
| restart 1: restore | 3.18 | 3.5 | 6.13 | 10% | 5% | 55% | 48% | 0% | 29% | data (peer 86%, source 9%) | 1.91 (0.21), 0.43 | 395, 0 | 25 slower machine, 16 waiting for others, 2 started late. Host 281: slower machine, 5.22 against 2.08 CPU s, 164 against 315 MiB, 70 retransmissions |
| restart 1: vote | 6.16 | 6.16 | 6.18 | 1% | 0% | 14% | 1% | 0% | 85% | votes | 1.75 (0.05), 0.27 | 54, 0 | |
| restart 2: join | 0.131 | 0.166 | 0.386 | 6% | 3% | 25% | 13% | 0% | 67% | metadata | 2.21 (0.97), 0.61 | 1,054, 0 | 39 started late, 2 waiting for others, 2 slower machine. Host 433, a spare: started late by 0.263 s |
| restart 2: open | 0.215 | 0.321 | 0.672 | 8% | 5% | 39% | 29% | 0% | 48% | metadata | 2.77 (1.14), 0.78 | 1,821, 1 | 37 started late, 3 more work, 3 waiting for others. Host 433, a spare: waiting for others, 0.119 against 0.012 CPU s, 2.28 against 1.05 MiB |
| restart 2: restore | 3.23 | 3.42 | 3.84 | 10% | 5% | 56% | 48% | 0% | 29% | data (peer 87%, source 9%) | 1.34 (0.17), 0.53 | 406, 0 | 21 slower machine, 21 waiting for others, 1 started late. Host 32: waiting for others, 1.92 against 2.06 CPU s, 299 against 310 MiB, 45 retransmissions |
| restart 2: vote | 3.86 | 3.87 | 3.94 | 1% | 1% | 16% | 4% | 0% | 81% | votes | 0.83 (0.05), 0.43 | 64, 0 | |
| step's data, median of 49 | 0 | 0 | 0.017 | 7% | 4% | 41% | 31% | 0% | 47% | data (source 65%, peer 29%, regional 7%) | 2.21 (0.12), 0.72 | 2,559, 7 | |
| step's data, worst (at 11.1 s) | 0.002 | 0.003 | 0.112 | 6% | 6% | 29% | 10% | 0% | 59% | data (source 65%, peer 30%, regional 5%) | 3.08 (0.10), 0.51 | 1,601, 0 | 18 slower machine, 13 more work, 12 waiting for others. Host 257: slower machine, 0.086 against 0.001 CPU s, 0.006 against 0.028 MiB |
| save, blocking, median of 15 | 0.001 | 0.001 | 0.029 | 8% | 5% | 43% | 36% | 0% | 44% | previous save | 2.10 (0.13), 0.57 | 2,280, 0 | |
| snapshot, median of 14 | 0.507 | 0.514 | 0.562 | 4% | 3% | 28% | 16% | 0% | 66% | copies | 2.14 (0.11), 0.62 | 1,322, 106 | |
| snapshot, worst (at 29.4 s) | 0.95 | 0.958 | 1 | 3% | 1% | 22% | 12% | 0% | 73% | copies | 1.90 (0.05), 0.61 | 1,265, 0 | |
| durable save, median of 3 | 1.12 | 1.83 | 5.07 | 2% | 1% | 19% | 5% | 0% | 78% | source | 2.42 (0.47), 0.73 | 354, 718 | |
| durable save, worst (at 35.4 s) | 1.39 | 2.22 | 5.54 | 2% | 1% | 18% | 5% | 0% | 79% | source | 2.80 (0.47), 0.74 | 322, 624 | |
| whole job | | | | 2% | 1% | 20% | 7% | 0% | 77% | the step's end, and data (peer 66%, source 28%) | 1.65 (0.16), 0.42 | 561, 85 | |

## One machine, commit 5f2b9b1f

32 idle cores of an AMD EPYC, with the source's objects in memory and the caches' flash on disk. The hosts divide the cores.

### `training_job`: busy links

It is at its limit, apart from the restore, in which the links are 86% busy.

- Wall time 139.7 s, 1.02 times the limit: 128.00 s for computation; 11.08 s for start; 0.54 s for stalls and blocking saves; 0.04 s for interrupted steps, barriers and the last save.
- Limit 136.5 s: 128.00 s for computation; 8.53 s for the restore, 512 MiB over a link of 60 MiB/s.
- Median, p99 and worst request: read (ms) 600, 1,360, 3,460; open (s) 0.048, 0.143, 0.147; blocking save (ms) 0.005, 35.5, 43.1.
- CPU seconds: cache 252.0, client 59.9, source 36.4, etcd 19.3, harness 16.4, regional 14.1, meta 6.3.

| Phase | Half, s | 90%, s | Last, s | User | Kernel | Other CPU | Link | Disk | Waiting | For | Cores: metadata (etcd), source | Source MiB/s: read, written | The last 10% |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| open | 0.322 | 0.38 | 0.42 | 12% | 15% | 0% | 19% | 1% | 71% | a core 12%; metadata | 1.19 (1.05), 0.44 | 152, 0 | |
| restore | 10.7 | 10.8 | 11.1 | 21% | 22% | 0% | 86% | 0% | 14% | a core 14%; data (peer 94%) | 0.18 (0.17), 0.24 | 88, 0 | 4 slower machine, 2 waiting for others. Host 34: slower machine, 4.34 against 4.51 CPU s, 1,036 against 1,055 MiB |
| first step | 10.8 | 10.9 | 11.1 | 9% | 35% | 0% | 20% | 1% | 53% | a core 11%; data (peer 81%, source 16%) | 2.08 (1.92), 0.11 | 73, 0 | 6 started late. Host 34: started late by 0.264 s |
| step's data, median of 63 | 0 | 0.004 | 0.007 | 10% | 7% | 0% | 15% | 2% | 79% | a core 8%; data (peer 56%, source 28%, regional 14%) | 0.12 (0.15), 0.24 | 72, 7 | |
| step's data, worst (at 51.3 s) | 0.003 | 0.022 | 0.045 | 19% | 16% | 0% | 30% | 2% | 59% | a core 26%; data (peer 58%, source 26%, regional 16%) | 0.47 (0.51), 0.28 | 99, 0 | |
| save, blocking, median of 3 | 0.001 | 0.018 | 0.03 | 31% | 21% | 0% | 18% | 2% | 49% | a core 14%; previous save | 0.36 (0.49), 0.19 | 67, 0 | |
| durable save, upload, median of 3 | 6.25 | 6.43 | 6.43 | 7% | 9% | 0% | 38% | 0% | 62% | source | 0.09 (0.08), 0.50 | 98, 80 | 1 waiting for others during pause_cache. Host 2: waiting for others, 1.19 against 1.16 CPU s, 188 against 186 MiB |
| durable save, median of 3 | 3 | 5.1 | 6.98 | 3% | 3% | 0% | 12% | 0% | 88% | source | 0.11 (0.10), 0.48 | 99, 74 | |
| whole job | | | | 4% | 3% | 0% | 14% | 0% | 86% | the step's end, and data (peer 70%, source 22%, regional 6%) | 0.09 (0.08), 0.26 | 107, 11 | |

### `frequent_failures`: blocking saves

It loses 8.2%, where the release lost 30%. The largest part is now the copy of each snapshot: the last host needs 33 ms and the median one 14 ms, 116 times, because parts are uneven and
the hosts queue for cores. The tiers of a restart's restore are those of the token reads beside it, since direct reads of a snapshot have no tier.

- Wall time 133.0 s, 1.06 times the limit: 119.00 s for computation; 3.10 s for start; 3.00 s for restart delays; 2.04 s for restarts; 0.50 s for repeated steps; 4.19 s for stalls and blocking saves; 1.12 s for interrupted steps, barriers and the last save.
- Limit 125.5 s: 119.00 s for computation; 3.00 s for restart delays; 2.56 s for the restore, 1,024 MiB from a source of 400 MiB/s; 0.96 s for 3 restores of a new host, 128 MiB over a link of 400 MiB/s.
- Median, p99 and worst request: read (ms) 124, 1,140, 1,510; open (s) 0.01, 0.073, 0.156; blocking save (ms) 16.9, 52.8, 170.
- CPU seconds: cache 544.3, client 85.0, source 80.5, harness 34.0, etcd 29.1, meta 6.7.

| Phase | Half, s | 90%, s | Last, s | User | Kernel | Other CPU | Link | Disk | Waiting | For | Cores: metadata (etcd), source | Source MiB/s: read, written | The last 10% |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| join | 0.042 | 0.043 | 0.043 | 4% | 3% | 0% | 3% | 1% | 94% | metadata | 0.39 (0.34), 0.34 | 168, 0 | |
| open | 0.076 | 0.099 | 0.099 | 8% | 10% | 0% | 18% | 5% | 80% | metadata | 0.75 (0.48), 0.64 | 280, 0 | |
| restore | 2.94 | 3.06 | 3.06 | 6% | 4% | 0% | 16% | 2% | 84% | data (source 89%, peer 11%) | 0.10 (0.08), 0.65 | 392, 0 | 1 waiting for others. Host 14: waiting for others, 0.286 against 0.295 CPU s, 273 against 298 MiB |
| vote | 3.07 | 3.07 | 3.07 | 4% | 23% | 0% | 15% | 1% | 73% | a core 28%; votes | 0.13 (0.15), 0.60 | 372, 0 | |
| first step | 3.1 | 3.1 | 3.1 | 6% | 64% | 0% | 13% | 5% | 30% | a core 30%; data (source 81%, peer 19%) | 0.35 (0.25), 0.40 | 255, 0 | |
| restart 1: open | 0.113 | 0.132 | 0.249 | 19% | 21% | 0% | 24% | 5% | 59% | a core 26%; metadata | 0.98 (0.84), 0.61 | 181, 92 | 1 waiting for others. Host 16, a spare: waiting for others, 0.023 against 0.011 CPU s, 0.029 against 3.64 MiB |
| restart 1: restore | 0.62 | 0.686 | 0.712 | 28% | 31% | 0% | 58% | 2% | 39% | a core 29%; data (source 52%, peer 41%, flash 5%) | 0.32 (0.27), 0.83 | 228, 101 | |
| restart 2: open | 0.086 | 0.118 | 0.149 | 24% | 21% | 0% | 35% | 2% | 54% | a core 20%; metadata | 0.62 (0.62), 0.78 | 248, 89 | |
| restart 2: restore | 0.509 | 0.55 | 0.59 | 28% | 32% | 0% | 63% | 1% | 37% | a core 27%; data (source 76%, peer 21%) | 0.31 (0.27), 0.99 | 338, 98 | |
| restart 3: open | 0.108 | 0.144 | 0.156 | 18% | 21% | 0% | 21% | 2% | 61% | a core 29%; metadata | 0.64 (0.56), 0.40 | 152, 0 | |
| restart 3: restore | 0.592 | 0.667 | 0.674 | 23% | 28% | 0% | 60% | 1% | 40% | a core 29%; data (source 69%, peer 29%) | 0.32 (0.25), 0.60 | 286, 0 | |
| step's data, median of 235 | 0 | 0.002 | 0.003 | 21% | 15% | 0% | 20% | 2% | 64% | a core 25%; data (source 68%, peer 29%) | 0.14 (0.15), 0.60 | 151, 48 | |
| step's data, worst (at 24.8 s) | 0.107 | 0.148 | 0.171 | 35% | 6% | 0% | 5% | 1% | 59% | a core 39%; data (source 61%, peer 39%) | 0.07 (0.09), 0.60 | 71, 90 | |
| save, blocking, median of 116 | 0.014 | 0.021 | 0.033 | 21% | 15% | 0% | 20% | 2% | 63% | a core 25%; previous save | 0.14 (0.15), 0.59 | 149, 48 | |
| snapshot, median of 114 | 0.323 | 0.323 | 0.323 | 19% | 22% | 0% | 49% | 1% | 50% | a core 19%; copies | 0.21 (0.18), 0.83 | 216, 57 | |
| snapshot, worst (at 52.1 s) | 2.1 | 2.1 | 2.1 | 7% | 9% | 0% | 12% | 1% | 84% | copies | 0.12 (0.12), 0.72 | 176, 90 | |
| durable save, median of 5 | 5.37 | 9.45 | 11.7 | 8% | 9% | 0% | 18% | 1% | 82% | a core 8%; source | 0.16 (0.14), 0.80 | 176, 89 | |
| whole job | | | | 8% | 10% | 0% | 19% | 1% | 81% | a core 8%; the step's end, and data (source 70%, peer 28%) | 0.15 (0.13), 0.61 | 173, 54 | |

### `fast_epochs`, `--loopback`: busy cores, and a tail

The median step waits 1 ms. The 5.4 s of stalls are mostly ten steps of 0.2 to 1.3 s, on varying hosts. The worst is that of the host whose own node is paused. Hosts use 60 to 70% of their four cores, and queue for them.

- Wall time 38.8 s, 1.29 times the limit: 30.00 s for computation; 1.26 s for start; 5.38 s for stalls and blocking saves; 2.12 s for interrupted steps, barriers and the last save.
- Limit 30.0 s: 30.00 s for computation.
- Median, p99 and worst request: read (ms) 286, 1,490, 2,780; open (s) 0.005, 0.019, 0.019; blocking save (ms) 47.4, 55.4, 55.4.
- CPU seconds: cache 549.8, client 150.9, source 56.6, harness 46.1, etcd 6.9, meta 0.9.

| Phase | Half, s | 90%, s | Last, s | User | Kernel | Other CPU | Link | Disk | Waiting | For | Cores: metadata (etcd), source | Source MiB/s: read, written | The last 10% |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| open | 0.018 | 0.024 | 0.024 | 3% | 5% | 0% | | 2% | 92% | metadata | 0.12 (0.13), 0.57 | 383, 0 | |
| first step | 0.842 | 1.26 | 1.26 | 30% | 49% | 0% | | 19% | 21% | a core 21%; data (peer 77%, source 11%, memory 10%) | 0.08 (0.06), 1.26 | 780, 0 | 1 more work or a slower machine. Host 0: more work or a slower machine, 0.931 against 0.712 CPU s |
| step's data, median of 59 | 0 | 0.001 | 0.001 | 40% | 31% | 0% | | 17% | 29% | a core 19%; data (peer 79%, memory 10%, source 9%) | 0.08 (0.07), 1.76 | 713, 85 | |
| step's data, worst (at 12.3 s) | 0.001 | 1.3 | 1.3 | 21% | 26% | 0% | | 8% | 53% | a core 5%; data (peer 70%, memory 16%, source 12%) | 0.09 (0.06), 1.60 | 866, 0 | 1 fault (pause_cache) during pause_cache. Host 2: fault (pause_cache), 0.403 against 0.001 CPU s |
| save, blocking, median of 3 | 0.051 | 0.055 | 0.055 | 26% | 10% | 0% | | 8% | 64% | a core 20%; previous save | 0.38 (0.45), 0.40 | 230, 0 | |
| durable save, upload, median of 3 | 1.86 | 1.97 | 1.97 | 32% | 23% | 0% | | 13% | 45% | a core 27%; source | 0.15 (0.14), 2.86 | 432, 487 | 1 more work or a slower machine. Host 7: more work or a slower machine, 1.15 against 1.19 CPU s |
| durable save, median of 3 | 1.6 | 1.96 | 2.92 | 32% | 22% | 0% | | 15% | 46% | a core 28%; source | 0.16 (0.15), 2.37 | 449, 358 | |
| whole job | | | | 36% | 24% | 0% | | 18% | 40% | a core 35%; the step's end, and data (peer 79%, memory 10%, source 10%) | 0.10 (0.09), 1.46 | 608, 79 | |
