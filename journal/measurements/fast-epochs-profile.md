# Where the time of `fast_epochs` goes

**The targets of 1% stall and 1.9 times raw TCP's CPU time are still missed** on 32 virtual CPUs without AVX-512. This entry has the limit, what was tried, and what stands in the way.

## The limit

Idle AMD EPYC machine, `--tls --loopback`, 44 steps, files in tmpfs, one run for each figure. The job reads 172 GiB in 22 s of computation.

| Variant | Stall, % | CPU s/GiB of nodes and clients | Source, GiB |
|---|---|---|---|
| Raw TCP | 0.6 | 1.46 | |
| Without reused heap buffers; the machine's first run | 28.2 | 4.07 | 17.5 |
| With them | 22.4, 25.6 | 3.76, 3.75 | 17.5, 17.4 |
| Also without pacing (not kept) | 23.4, 22.2 | 3.78, 3.67 | 19.4, 18.2 |
| Also without prefetches to the reading host | 21.4, 21.1 | 3.74, 3.70 | 16.6, 17.3 |

With the source's 0.3 and the content check's 0.25, the machine has 740 CPU s of work, or 23.1 s on all cores. **Perfect scheduling would therefore stall about 5%**, and the run keeps 25 cores busy.
1.9 times raw TCP is 2.8 s/GiB, which is what [a model of memory hits alone](../design/bulk-read-cpu.md) costs on such a machine.

The stall comes every third step, for about 0.5 s. A step's slowest read takes 1.3 to 1.5 s, and has 1 s. Queues order requests by deadline, but processors do not: the busiest thread
shares its time between the due step and the next two. Most of the slowest reads are misses, which cross two such threads. The worst step, 0.7 to 1.1 s, is that of the host whose own node is paused,
because its client then decrypts and copies 1 GiB/s on one thread.

At half the size on 16 cores of an Intel Xeon with AVX-512, the same work costs 2.2 s/GiB. It stalled 1.8%, and 0.1% without pacing and prefetches (busy machine, once each).

## Passes over a delivered byte

On that Xeon, in CPU s for each delivered GiB. 11% of the bytes are local memory hits, 77% come from peers and 10% from the source. Each crosses the network 0.98 times, so it is encrypted and decrypted once.
Nodes read 11% from flash and write 0.1% to it. The shares are from `perf record`, scaled to the measured totals.

| Work | Passes | Of which from or to DRAM, or another core | s/GiB |
|---|--:|--:|--:|
| Nodes: copies in libssl and the BIO | 4 | 2 | 0.33 |
| `sendmsg`: zeroing and filling socket pages, TCP | 2 | 1 | 0.26 |
| `recv` | 1 | 1 | 0.19 |
| AES-GCM | 2 | 0 | 0.22 |
| libssl's and libcrypto's work for each record | | | 0.18 |
| Checksums | 1.1 | In part | 0.09 |
| Flash reads and page faults | 0.1 | 0.1 | 0.07 |
| The engine, RPC, `malloc` and wake-ups | | | 0.35 |
| Client: the verified copy | 2 | 2 | 0.21 |
| Its engine | | | 0.17 |
| Page faults in the benchmark's buffers | | | 0.11 |
| **Total** | | | **2.19** |
| Source server; content check | | | 0.12; 0.29 |

A fetch has 0.73 MiB on average. It takes about 12 frames, of which 4 are statuses, and no class has over 1% of the profile.

## Transport variants

A program with only libssl, sockets and checksums, DRAM to DRAM, on 8 pairs of threads of the busy Xeon. Each figure is the mean of three alternating runs, for sender and receiver together. None was adopted.

| Variant | CPU s/GiB |
|---|--:|
| As in Tidepool, twice | 1.11, 1.14 |
| Verifying after 256, 64 or 16 KiB instead of 1 MiB | 1.06, 1.06, 1.11 |
| Decrypting into the cache, verifying there, then non-temporal stores | 1.06 |
| One `send` for each record, without the BIO's copy; the same for `recv` | 1.14; 1.15 |
| Send batches of 64 KiB, 128 KiB or 1 MiB instead of 256 KiB | 1.18, 1.14, 1.14 |
| Receive batches of 32 or 64 KiB | 1.15, 1.13 |
| Prefetching the next record's source; its destination, with verification after each record | 1.13; 1.09 |
| `SO_RCVBUF` of 512 KiB, which a distant peer cannot afford | 1.07 |
| With it, `sendfile` from a ring of encrypted records | 1.07 |
| `ERR_clear_error` before each record, as Tidepool did | 1.15 |

A busy node's replies already have about 256 KiB. A read window of 64 MiB, a heap in huge pages, and reading the source's tmpfs on its event loop changed nothing beyond the noise.

## Kept

| Change | Its own gain |
|---|---|
| One OpenSSL guard and one `ERR_clear_error` for all records of a read | libssl's share fell from 0.81 to between 0.74 and 0.78 times that of AES: 0.5% of the total |
| Transfers reuse their heap buffers. A fifth of a full cache's allocations find no contiguous pages, and a client without its node has none | At most 7%, by the first table, whose baseline was a first run. The profile allows for 3% |
| A job that issues 128 MiB or more ahead gets no prefetch to its host | 1.5 points of stall, measured with a switch for all jobs that read ahead. Equal runs differ by more |

Announcements add about 4% of CPU time, and a job that is short of CPU turns that into about 3 points of stall. No other cause of their cost was found.

## What stands in the way

- **libssl's copies and records** are 0.51 of 2.19 s/GiB. Only kernel TLS, which these machines lack, or a record layer of our own would remove them.
- **Bookkeeping for each chunk** is 0.52. A call for a whole stripe, like [that for small hits](../design/batched-hits.md), might halve it. It was not built.
- **Deadline order inside a saturated thread** is the gap between 5% and 21%. A reply that is held back for an earlier one looks like a stall to its requester, so it needs a new status. It was not built.

## A tenth of the hosts leave

Nine hosts read 3.4 GiB/s from ten nodes. The tenth was killed, and returned empty after 16 s. The job stalled 0.32%, with one late step of 90 ms (busy Xeon, once). The placement did not change,
since `member_timeout` is longer. A join that moves stripes was not measured at this rate.
