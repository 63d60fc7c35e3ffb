# Connections move between threads

## Problem

A stripe selects its thread on the requester and on the owner, so each of a node's T threads connected to one thread of each of N hosts.
That is 2 * N * T sockets a host: 262,000 and 10 GiB for 4,096 hosts with 32 threads, and 32 handshakes for each pair. A client without a node
connected to every thread of every host.

## Options

| Design | Sockets | Cost for a request | Built |
|---|---|---|---|
| One thread for each peer | 2 N | None | No. A requester's thread would follow from the owner, and an owner's from the stripe, so a host's own stripes would all land on one thread. It also moves every cached block |
| One thread carries a pair's connection, and forwards calls to the others | 2 N | Four thread switches, and buffers whose reference counts cross threads | No. One thread would encrypt all bytes of a pair, so few fast hosts need a second mechanism |
| Virtual streams inside one connection | 2 N, but state for 2 N T streams | The same, a copy, and a second flow control | No |
| **A connection moves to the thread that needs it** | 2 N, times the calls that overlap | Five system calls, and one thread switch if the server's port changes | Yes |

The last leaves the data path as it was. A busy pair ends up with a connection for each busy thread, as before.

## Design

- A client's first frame is a greeting in the form of an empty acknowledgement, which earlier releases ignore. A new server answers with its ports.
  The router therefore needs no change, and a connection to an earlier release stays with its thread.
- A connection without calls returns to the process's pool, one turn of the event loop later. It stays if its latest request got no reply,
  so that a dead one is found by one thread, and not by each.
- A thread that takes it for another port sends `kSelectPort` and its requests in one write. The server's thread finishes its current write, and passes the
  socket, the TLS session and its unparsed bytes to the other thread. No round trip is added.
- Replies to cancelled calls can arrive after a move, so call ids come from the pool. The server releases their zero-copy pages at the move, since nobody reads them.
- A thread that finds every connection of a peer busy polls for 3 ms, about a handshake's time, and then opens another.
- The most recently used connection is taken, and a further one is closed after 10 s without calls. Always preferring the connection that already has the right port would keep
  all T alive after one burst, so that applies for only 20 ms.
- A process with up to 16 peers shares nothing, so a few fast hosts run as before. The rule was first 64 connections. Six hosts with 32 threads then made 418 and 433 handshakes
  during a bulk read, instead of 201 and 304, and had waited 3 ms before many of them.
- `UploadMonitor` told hosts apart by their connections. One slow receiver could now look like two, so the greeting identifies the process.

## Results

128 node processes with 8 threads and TLS, on loopback. Each host read 32 random cached samples of 16 KiB a second, for 40 s. One run each on a busy machine, so the
counts are reliable and the times are not.

| | Before | After |
|---|--:|--:|
| Sockets of the median node, after 16 s and later | 2,061 to 2,076 | 326 to 361 |
| Its anonymous memory, MiB | 93 | 26 |
| Handshakes during the job | 100,753 | 27,972 |
| CPU ms a read | 2.76 | 1.31 |
| Median read; p99, ms | 57; 1,370 | 60; 902 |

With the final rule of 16 peers, the median node had 347 to 350 sockets, and the job made 28,250 handshakes. One connection in each direction would be 254 sockets, beside about 20 for listeners, clients and the source. 24 nodes, half of them of the previous release, ran the same job without a failed read.

The first version sent the port in the frame's `code`, whose highest bit marks an [unencrypted payload](payloads-outside-tls.md), so a move to a port from 32768 closed the
connection. The simulated tests used port 7000, and on real clusters a failover hides a closed connection. A test with real threads and ephemeral ports found it.

## Limits

- Threads that contact a host for the first time at the same moment each connect, because its ports are not known yet. The surplus closes after 10 s.
- A connection is busy while any of its calls waits, also for the source. Concurrent misses of several threads at one owner therefore open several.
- The two directions of a pair have separate connections. One for both would halve the count, but needs calls in both directions on one stream.
- Connections to `tidepool source` are still one for each thread and endpoint. Its backend detects a silent server by the receive time of its own connection.
