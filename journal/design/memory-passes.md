# The limit of a fast read is passes over DRAM

**Problem.** `fast_shards --loopback` took twice as long as raw TCP. The guesses were the 64 MiB window, the single I/O
thread of a client, and the cost of a request for each chunk.

All three were addressed, and gave little. One run each on a quiet 32-core machine:

| | Time | CPU s/GiB |
|---|--:|--:|
| Raw TCP | 10.0 s | 1.30 |
| Before | 22.8 s | 2.66 |
| Stripes, a 256 MiB window, copies on worker threads | 20.8 s | 2.79 |
| The same with TLS | 24.1 s | 3.41 |

The profile explained it. With all cores busy, one `memmove` from DRAM to DRAM cost 0.55 CPU s/GiB, ten times its cost on an
idle machine, and the benchmark's own read-only check cost 0.23. The machine's memory is saturated, so what counts is how
often a byte is read from DRAM. An ordinary store counts too, because it first reads its destination.

| Pass | Raw TCP | Tidepool before | Can be removed by |
|---|---|---|---|
| The sender reads the data | No: it sends one hot buffer | Yes | |
| It writes socket buffers, and the receiver reads them | 2 | 2 | `sendfile`, without TLS |
| The receiver writes the arena, and the client reads it | | 2 | Receiving into the caller's buffer |
| The caller's buffer is written | 1 | 1 | Non-temporal stores |
| The benchmark checks the bytes | No | 1 | |
| Total | 3 | 7 | |

That predicts 2.3 times raw TCP, and 2.1 was measured.

Copying a block to the stack, checking it there and streaming it out took 0.160 to 0.166 CPU s/GiB on 24 threads, against 0.211
to 0.219 for copying it and checking the copy. Steps of 2 KiB or no prefetch changed nothing. Worker threads now stream, since
the caller's core would not find those bytes in its cache anyway.

Receiving into the caller's buffer was not built. Either each process connects to the owners itself, which multiplies
connections by the processes of a host and loses their shared copy and the relay trees, or the node writes to the process's
memory, which needs the right to trace it. It is the largest remaining gain: two passes.
