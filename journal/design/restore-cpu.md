# A fast restore costs what its processor's TLS costs

## Problem

`fast_restore --loopback --tls` took 8.0 to 9.6 s and 3.1 to 3.6 CPU s/GiB on 32 cores. A model of the same data path
took 3.8 s and 1.5 CPU s/GiB. The model is one process whose threads relay 8 GiB along a chain of 8 hosts through libssl,
verify it and copy it to a reader's buffer, 256 KiB at a time. It has no source, no protocol and no check of the content.
The target was 1.6 times the model's time on the same machine.

The guess was that Tidepool loses each reply from the processor's cache between receiving, relaying and delivering it.

## The model on the same machine

No experiment supported the guess. Two machines were available, and both report "AMD EPYC" and 32 cores.

| Machine | Model, s | Tidepool, s | Ratio | Model, CPU s/GiB | Tidepool, CPU s/GiB |
|---|--:|--:|--:|--:|--:|
| AVX2, quiet; before the change below | 6.8, 6.6 | 8.8, 8.7 | 1.3 | 2.83, 2.74 | 3.67, 3.37 |
| AVX-512, shared; after it, alternating | 2.7, 2.7, 3.1 | 3.7, 4.2, 8.6 | 1.4, 1.6, 2.7 | 0.77, 0.71, 0.69 | 1.36, 0.87, 1.14 |

Other work loaded the second machine, most of all in the third run, so its times are only indications.

The cost of the model itself differs by a factor of 3.7 between them, so figures from two machines cannot be compared,
whatever their model name. The machine of the model's 3.8 s matches neither, and the gap was not reproduced on a quiet machine.

On the AVX2 machine, 28 to 30 cores are busy from 0.5 s until the last 0.5 s. Shares of all 32 cores' time:

| Work | % |
|---|--:|
| AES-GCM in nodes and source. OpenSSL 3.6 uses vector AES only with AVX-512, and otherwise 128-bit AES-NI | 17.7 |
| Idle, including the start spread and the end | 13.8 |
| The kernel's copies to and from sockets | 10.5 |
| `memmove` in nodes and source: two copies in libssl, two in the BIO | 10.0 |
| The client's copy from the arena, with its checksums | 7.8 |
| The reader's check of the content | 5.0 |
| The nodes' checksums | 2.9 |
| Any other function | 1.4 or less |

## Attempts

One or two runs each on the AVX2 machine. Rows 4 and 5 each add to row 3, and each later row adds to row 5. The two runs of
row 5 differ by 7%, so smaller differences decide nothing.

| Change | Time, s | CPU s/GiB | Client CPU, s |
|---|--:|--:|--:|
| None | 8.78, 8.72 | 3.67, 3.37 | 51.6, 45.8 |
| Huge pages for the reader's buffers | 8.89 | 3.34 | 51.0 |
| Also allocating 16 of them before the start, instead of 4 | 9.00 | 3.40 | 41.8 |
| Non-temporal stores when the calling thread copies 8 MiB or more | 8.49 | 3.25 | 39.7 |
| Leaving those copies to the worker threads instead | 8.78, 8.18 | 3.34, 3.15 | 40.7, 38.2 |
| Replies of 256 KiB, as in the model, instead of up to 1 MiB | 8.39 | 3.24 | 39.2 |
| `SO_RCVBUF` of 512 KiB, so that queued bytes stay cached | 8.50 | 3.25 | 39.0 |
| 4 threads a node instead of 8 | 8.39 | 3.14 | 38.1 |
| No `SSL_MODE_RELEASE_BUFFERS` | 8.32 | 3.24 | 39.5 |
| `SCHED_BATCH` for every process, so that a wake-up preempts nothing | 7.86 | 3.09 | 35.0 |

`SCHED_BATCH` may gain 5%, but a node's thread would then wait for a time slice whenever the job uses all cores. It was not kept.

The copy alone, on one thread of the AVX-512 machine, in CPU s/GiB for reads of 64 MiB: 0.063 with ordinary stores, 0.083 with
non-temporal ones, and 0.072 if the prefetches of the next block are interleaved with those stores. Non-temporal stores gained only
while DRAM was saturated ([memory-passes.md](memory-passes.md)), so the calling thread keeps ordinary ones.

Half of the scenario (4 GiB, and caches of 1 GiB) on the AVX-512 machine, as the client's CPU seconds:

| Change | Runs |
|---|--:|
| None | 6.8, 8.1, 8.5, 7.6 |
| Huge pages for the reader's buffers | 9.5 |
| 16 buffers allocated before the start | 5.7, 6.4 |
| That, and workers interleave prefetches with their stores | 5.6, 5.7 |
| That, and workers use ordinary stores instead | 5.3, 5.8 |
| **Kept:** 10 buffers allocated before the start | 6.4 |

Only the preallocation was kept. It corrects the benchmark's reader, for every system: its limit of 256 MiB left most buffers of
64 MiB to be allocated during the measurement. It lowers the client's CPU time by a tenth to a quarter, and changed no time measurably.
Only `fast_restore` has such large reads.

## The cipher

| `openssl speed`, 16 KiB, AVX-512 machine | AES-128-GCM, GB/s | ChaCha20-Poly1305, GB/s | Restore, CPU s/GiB |
|---|--:|--:|--:|
| Default | 24.5 | 5.2 | 0.84 |
| AVX-512 and vector AES hidden by `OPENSSL_ia32cap` | 5.9 | 2.6 | 1.09 |

AES-128-GCM is the right cipher on both. On processors without AVX-512 it is the largest cost, 0.7 CPU s/GiB on the AVX2 machine.
A TLS library with AES-GCM for 256-bit vector AES could lower that where the processor has it. None was tried.

## Slow links

`restart_herd --hosts 16 --tls` has links of 25 MiB/s, about the rate of a one-core machine. On the AVX-512 machine it costs 2.1 CPU s/GiB,
of which the nodes have 1.3. AES-GCM is 5% of the profile of nodes and readers; a thread that has just woken runs everything with cold caches.

In 3 s under `strace`, a relaying node made 1,029 calls of `epoll_wait`, 1,028 of `sendmsg`, 678 of `recvfrom`, 489 of `setsockopt` for `SO_RCVLOWAT`,
and 625 that sample progress. Two leads were not built:

- 289 of the waits ended by a timer. Each fetch samples its progress on a timer of its own.
- A relay follows most replies of 256 KiB with a waiting status in a packet of its own. A flag in the reply could replace it.
