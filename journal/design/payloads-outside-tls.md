# Payloads outside TLS

## Problem

With TLS, a byte between two hosts is copied four times in user space, encrypted and decrypted, and `sendfile` cannot be used. That is about 40% of the CPU time of
cached bulk reads. Some clusters have a trusted network, or interfaces that encrypt, and still need TLS to authenticate users.

## Design

`security.encrypt_payloads = false` lets a payload of 128 KiB or more follow its frame's TLS record on the same socket. A second connection for bulk data would need
its own authentication and ordering.

- It is a key of `[security]`, so every connection of a process gets it with its credentials: peers, fills, and the source server's reads and uploads.
- The client offers it in its [greeting](shared-connections.md), and the server accepts only if it has the key too. Earlier releases ignore the offer. A receiver
  without the key closes a connection that sends such a frame. Both messages are inside TLS, so nobody on the path can turn it on.
- A bit of the frame's prefix marks the payload. The prefix is authenticated, so a forger cannot change a length or inject a frame.
- 128 KiB is the size at which a frame ends its write batch, so a batch has at most one such payload.
- After such a payload, the TLS session reads ahead only 4 KiB, or it would copy most of the next one twice.

## Results

Eight hosts on an idle machine with 32 cores and `--loopback`, in CPU s/GiB of nodes and clients. Three runs each, alternating with raw TCP. `fast_shards` had 48 steps.

| Scenario | TLS | Payloads outside TLS | Raw TCP | Ratio of the medians | Target |
|---|---|---|---|--:|--:|
| `fast_shards` | 2.93, 3.10, 2.96 | 1.68, 1.60, 1.63 | 1.31, 1.34, 1.35 | 1.22 | 1.2 |
| `fast_restore` | Not run | 1.95, 1.95, 1.83 | 1.46, 1.47, 1.49 | 1.33 | 1.4 |

The shards took 3.3 to 3.5 s instead of 5.5 to 5.8, and the restore 5.7 to 5.9 s, where raw TCP took 3.3. Raw TCP neither verifies nor caches, and sends one hot buffer.

It is off by default, because anyone on the path can read the data, and a CRC does not stop forgery.
