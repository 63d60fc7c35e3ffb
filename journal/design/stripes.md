# Stripes, and large source requests

**Problem.** Every 1 MiB chunk had its own owner, so no source request could be larger. `request_limited_source`, whose
source allows 80 requests a second, took 160 s against a bound of 25.6 s.

## Options

| Option | Decision |
|---|---|
| Keep chunk placement, and let the reader's node merge its misses and fill the owners | Not built: every retained byte would cross two links, and a herd would coalesce only through redirects |
| One owner for a stripe, but a thread for each chunk, with a merger that all threads share | Not built: each thread has its own window, so the chunks of a stripe stop arriving together exactly when the source is saturated |
| A request names the whole range, and the owner reads it ahead | Not built: it reads bytes that are already cached, and has no checksums for them |
| One owner and one thread for a stripe, and merging of what arrives together | Chosen |

Hashing n stripes into each cache wastes up to 0.4 / sqrt(n) of the capacity when the dataset just fits. A fixed 8 MiB would
cost a 64 MiB cache 14 points, so the stripe is a 64th of a thread's capacity, from 1 to 8 MiB. A host thread now has at
least 512 MiB of memory instead of 256 for the same reason. Chunk keys did not change, so flash indexes still open, but
most chunks have a new owner.

## Keeping a stripe together

Merging at the source is not enough. A read passes six queues, and a sliding window releases one chunk at a time, so the
owner of a saturated source would never see two together. A queue now admits the rest of a stripe with its first chunk,
up to twice its capacity. That needed no new message: the requests of one turn already share a system call.

The source server had to change too. It throttled a response 1 MiB at a time, in turn with all others, and cannot send
heartbeats inside a body, so a saturated source would have looked dead. It now queues a stripe's grants together.

| `request_limited_source` with TLS, one run on a busy machine | Time | Source requests |
|---|--:|--:|
| Chunks (without TLS) | 160 s | About 12,500 |
| Stripes | 41.7 s | 2,984 |

The ideal is 1,730 requests. The rest came from admission, which still ranked single chunks, so an owner retained
scattered parts of a stripe. It now ranks stripes.

## What stripes cost

`restart_herd` with TLS went from 22.1 to 23.7 s. The guess was the larger bursts on slow links. The simulator showed the
owners instead: each has to download and upload its stripes beside a full duty in the trees, and its subtree never catches up.

| 64 simulated hosts, 256 MiB, floor 10.24 s | 1 MiB stripes | 4 MiB stripes |
|---|--:|--:|
| Roots read through the owners | 11.11 s | 11.64 s |
| Roots read cold chunks past the owners, which get their copy from the tree (chosen) | 10.70 s | 10.95 s |
| The same, with whole stripes alternating between the two trees | | 11.10 s |

Two source reads of one chunk appeared at first, both with a slow relay above the owner. The owner had forgotten the root
after 2 s, and its own hedge went to the regional node. It now remembers the root for 30 s and asks it first.

With single chunks alternating, a root's source requests are 1 MiB again. Whole stripes therefore alternate where stripes have
their largest size and the blob has two of them. That costs 5% on 25 MiB/s links (22.6 against 21.6 s for 512 MiB on 32
simulated hosts), and nothing at 2,000 MiB/s (0.63 s both). A parity from the blob's hash would not need to know its size,
but would leave one tree idle for several stripes at a time.

A sliced restore still passes through the owners, and is 5% slower in the simulator with stripes (4.08 against 3.87 s).

## Skipping an owner that would not retain

An owner sends the first reader of such a range to the regional node or the source, and redirects later readers to the
first. Publishing each owner's admission threshold would save that round trip too, but would lose the coalescing, and
was not built. Letting the second-ranked host do the same was tried and removed: when an owner died in mid-stream, its four
waiters read the chunk twice.

The bypass is off while a version is hot, and at first a single redirect made it so. Shuffled ranges meet by chance, so it was
mostly off. A quarter of the recent fetches must now be redirected. On sweep seed 4 with 12 hosts, that took the bytes that
hosts receive from 1.68 to 1.51 times what they read. The target of 1.3 is still missed there, and the rest is not isolated.
