# Comparing 131,072 ranks through one store thread

## Problem

Ranks compare their versions, orders and first positions through the process group's store, which one thread serves.
After the [first reductions](loader-overheads.md#the-ranks-comparison), a rank that opens `latest` and loads a state sent 15 requests. The goal was 1 s of that thread.

The earlier estimate of 24 µs a request was wall time, limited by the Python clients. This is the server's CPU time in PyTorch 2.13, with 256 clients on loopback (one run, busy machine):

| Request | `append`, which has no reply | `add`, `check`, `compare_set`, `wait` | `get` | A new connection |
|---|--:|--:|--:|--:|
| CPU µs | 4.4 | 10 to 11 | 21 | 140 |

So the comparison cost 21 s, and not 44 s. One request for each rank already costs 1.4 s, so the goal needs fewer requests than ranks.
PyTorch's own connections cost 18 s at that size. All three figures are extrapolated.

## Options

| Option | Assessment, by calculation |
|---|---|
| Merge the keys and counters | About 6 requests a rank, or 8 s. The exact detection of a dead attempt needs two rounds |
| A collective operation | No request, but it blocks forever if only some ranks read data |
| Further stores for groups of ranks | New listening ports, and each rank still asks for its group's address: 1.4 s at least |
| Compare a sample of the ranks | One deviating rank goes unnoticed |
| **The ranks of a host share their requests** | Chosen. It keeps the protocol, and divides its cost by the ranks of a host |

## Design

Nearly all keys are written once, so the first rank of a host sends the request, and leaves the reply in a `FileStore` in `/dev/shm`. The last rank to arrive adds the host's count.
Every rank still compares its own digest with the reply, and one that differs sends its own requests. A rank whose sibling fails or times out does so too.

The file must belong to one start of the host's ranks. The restart count does not identify that, because torchrun does not count a restart that another node caused.
But torchrun empties the attempt's log directory at each start (2.10 to 2.14), so a symbolic link there names the file. The directory may be on a network file system, so it is not the store itself.
The file's name is also the host's claim in the attempt, and replaces the claims of its ranks.

Only the first attempt that a host joins is shared. After a supersession, in a second process group, or under another launcher, each rank sends its own requests.
So do jobs of fewer than 2,048 ranks, which would save under 0.3 s.

## Result

A test counts 30 requests for two hosts with two ranks each, and 60 without sharing. It lets each rank deviate in turn. One run under a real torchrun, with a restart, resolved `latest` again.
For 16,384 hosts that is 2.6 s instead of 21 s, or 1.9 s with a version number and no loaded state (extrapolated). **The goal of 1 s is missed:** it allows six requests a host, which needs the merged keys as well.

- With `rank` and `world_size` for model parallelism, each rank still sends two requests for each comparison and one for the verdict: 4 s, and 7 s with a loaded state.
- A rank whose first position equals the first rank's can miss a conflict that arose after its sibling's check. The deviating rank always raises, as before.
- A killed attempt leaves its file of a few KiB in `/dev/shm`.
