# Sharing descriptors with the application

**Problem.** A client without a node could open 8,192 connections under a limit of 1,024 descriptors.

A library must not raise its process's limit, because `select` breaks above 1,024. Lowering `max_connections` is not enough
either: it closes only idle connections, counts for each client, and ignores the source's pool. Outgoing sockets now take a
slot from one counter of the process, which has half of the soft limit.

| Slots in use | Effect |
|---|---|
| Half | Pools close idle connections |
| Three quarters | A new connection to a cache node fails, so the read takes its next hop |
| All | Connections wait |

A single threshold at which everything waits was the first design. It was dropped on paper: stalled requests keep their
connections until the read ends, so with enough paused nodes the read could never connect to the source. Refusing every RPC
connection was the second, and would have refused the heartbeats of a pin. The test reads with 64 descriptors from 40 hosts,
running and paused. The paused case fails on commit 059ee5d.

Each open version also holds one descriptor for its [pin marker](shared-pins.md), as it does in e71df29. Under a limit of 1,024, both
releases opened, read and dropped 3,000 versions without a leak, and used 300 descriptors for 300 open fsspec files. Both read
from 1,500 versions that stayed open, after which the program could open no file of its own.
