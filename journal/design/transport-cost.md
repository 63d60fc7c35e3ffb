# CPU time of the transport

## Problem

A restore on fast links took twice raw TCP's time, and every real cluster adds TLS. Figures are the
nodes' CPU seconds for each GiB that they moved between hosts, sender and receiver together (in
scans, for each GiB that was no local hit). They come
from a machine with a load average of 60 to 140. The variants of a table row ran at the same time, once,
so only ratios within a row count, and differences below 4% are noise.

"Shards" is `fast_shards --loopback` with 4 hosts and 1 GiB of data. "Herd" is `restart_herd --hosts 8`,
whose links carry 25 MiB/s.

## Roofline

The profile of shards with TLS, before these changes:

| Work | s/GiB | Avoidable? |
|---|--:|---|
| AES-128-GCM, both directions | 0.22 | No |
| Four copies in user space | 0.27 | Two are inside libssl. The other two are in L2 and cost about 0.05 each |
| The kernel zeroes new socket pages (`init_on_alloc`), and copies into them | 0.22 | Without TLS |
| The kernel's copy to the receiver | 0.10 | No |
| The rest of TCP, and wake-ups | 0.30 | In part |
| OpenSSL's work for each record | 0.11 | No: a record holds at most 16 KiB |
| Checksums | 0.03 | No |
| Tidepool and `malloc` | 0.21 | In part |
| Total | 1.47 | Raw TCP, which sends one cached MiB again and again: 1.04 |

libssl alone, from DRAM to DRAM with checksums and without a socket, took 0.64 to 0.83. With the kernel's
copies, that puts the floor of this design at 1.0 to 1.15 before any protocol work. Only kernel TLS, which
this machine lacks, or a record layer of our own would lower it. We write no cryptographic code.

## Kept

| Change | Work | Before | After |
|---|---|--:|--:|
| `sendfile` from the arena | Shards | 1.01 | 0.71 |
| The same, switched off and on in the final code | Shards | 0.76 | 0.53 |
| | Herd | 2.10 | 1.94 |
| Replies of 1 MiB, the last of which ends the call | Shards | 1.01 | 0.93 |
| | Shards, TLS | 1.80 | 1.69 |
| `SO_RCVLOWAT` for payloads | Herd, TLS | 5.23 | 3.21 |
| | Shards, TLS | 1.74 | 1.69 |
| `TCP_NOTSENT_LOWAT` from 128 to 256 KiB | Herd, TLS | 3.21 | 2.86 |
| All | Herd | 2.79 | 1.94 |
| The two low-water marks | `whole_shards`, 4 hosts at 200 MiB/s, TLS | 2.32 | 2.22 |
| | `flapping_peers`, 8 hosts, TLS; 0.07% stall in both | 2.64 | 2.40 |
| All, with the engine's changes of the same day | `training_job`, 8 hosts, 30 steps, no faults, TLS | 6.63 | 4.58 |

[io-model.md](io-model.md) rejected each of these. It measured low-water marks where a reply arrived in one
burst, and so saved no wake-up. At 25 MiB/s, a node woke 38 times for each MiB.

**Page reuse.** The kernel refers to a sent page until the receiver has read it. The requester therefore
acknowledges a stream position when a call ends, and the node keeps the payload's `Buffer` until then. That
frame replaces the end and cancel frames that each large call had, so it adds no wake-up. The node copies
until a connection's first acknowledgement, which also suits requesters of earlier releases, and while an
eighth of its memory is unacknowledged. If the node closes a connection first, the requester can read
reused pages; it rejects them by their checksums and fails over. `MSG_ZEROCOPY` would need no
acknowledgement, but Linux copies on loopback and veth, so its gain cannot be measured here.

**`sendfile` without `SO_RCVLOWAT` was a regression on slow links:** the herd went from 2.9 to 4.1, on a
commit that also had engine changes. I had measured only loopback before I merged it.

**Progress during a low-water wait.** Stall detection counts a connection's bytes, partial frames included.
It now asks the socket (`FIONREAD`, and `TCP_INFO` for the time), at most once a millisecond.

**Reply size.** I first let a reply take 10 ms. `SlowPeerDelaysNoBatchBeyondThePrefetch` then took 776 ms
instead of at most 500, probably because the hedge delay derives from the latency of first replies. With
2 ms, the test's steps are as fast as with fixed 256 KiB replies at 200 MiB/s. At 2,000 MiB/s, which the test
does not cover, some steps exceed 500 ms with either size (803 ms fixed, 676 ms scaled).

## Rejected

| Design | Result |
|---|---|
| No `SSL_MODE_RELEASE_BUFFERS` | libssl alone: 0.811 to 0.804, for 33 KiB more in each idle connection |
| Prefetching the next record's source and destination | 0.804 to 0.807 |
| AVX-512 loops instead of `rep movsb` in the BIO | 0.804 to 0.808 |
| Decrypting into a cached buffer, verifying there, then non-temporal stores | The receiver's 0.42 to 0.38. It needs checksums inside the transport |
| Fewer calls of `ERR_clear_error` | It is 0.1% of the profile; not built |
| TLS batch buffers of 130 KiB instead of 288 | Shards: 1.80 to 1.89 |
| `TCP_NOTSENT_LOWAT` of 512 KiB, or 1 MiB | Herd, TLS: 2.86 to 3.01. Shards, TLS: 1.69 to 1.78 |
| mimalloc, as a bound on what fewer allocations could gain | Shards, TLS: 1.80 to 1.84 |
| The first status only after 2 ms (flash hits) and 10 or 25 ms (local clients) | CPU ms a read: `unaligned_samples` 0.245 to 0.240, `small_reads` 2.16 to 2.14. Statuses already share system calls, and a cold read pays for the timer too |
| `SO_RCVLOWAT` for HTTP bodies, for at most 10 ms | `cyclic_scan`, 6 hosts, TLS: 2.59 to 2.38, but 2.3% stall instead of 0.1%. The disk filled during that run, so it decides nothing |
| `sendfile` in the source server | Not built. The source has 8% of a plaintext restore's CPU time, and pages that are not cached would block its event loop |

## Small reads

With TLS, `unaligned_samples` (6 hosts) costs 0.33 CPU ms a read, and `direct` 0.32. The cold `small_reads`
costs 2.2 ms or more, and `direct` 0.6. With 6 hosts, the 2.2 ms are 0.85 in host nodes, 0.4 in the regional node,
0.35 in the client and 0.55 in etcd and the metadata nodes, which do not depend on the reads. Each read crosses
four processes that sleep in between, and is written to flash twice. No function has more than 2% of the
profile, so only fewer hops can halve it.

## Handshakes

Mutual TLS with P-256 certificates, in memory, in µs:

| Variant | Server | Client |
|---|--:|--:|
| OpenSSL 3.6's default: shares for X25519MLKEM768 and X25519 | 580 | 685 |
| Only the X25519MLKEM768 share | 571 | 627 |
| SecP256r1MLKEM768 | 593 | 650 |
| X25519, which is not post-quantum | 505 | 515 |
| P-256, likewise | 520 | 534 |
| SecP256r1MLKEM768 without verifying the chain, as a bound on caching it | 479 | 532 |
| SecP256r1MLKEM768, resumed | 440 | 364 |

A node spends 1.0 ms on an accepted connection, sockets included, so a one-core host that meets 900 peers in
both directions spends about 2 s, once. Nothing changed. The best group saves a fifth and gives up
post-quantum key exchange, resumption does not apply to a first contact, and Ed25519 verifies at half of P-256's rate.

## Connections

A thread connects only to the thread of each peer that has the same stripes. With 4,096 peers of 8 threads, a
node therefore has up to 32,768 connections in each direction. `connection_cost` measured 40 KiB for an idle
accepted TLS connection, so they need about 2.5 GiB; that is extrapolated from 4,096 connections. The neighbor
table has an entry for each host, however many connections it has.

I added no further bound. `read.max_connections` already closes idle ones, and a reconnection costs 2 ms, which
is six cached small reads. Sharing connections between threads would save that memory, but add two thread
switches to each request. It was not built.
