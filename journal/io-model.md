# I/O model

## Problem

A node must deliver flash and peer hits near the hardware's rate, with few threads, on hosts whose
cores belong to the job. Unless marked, figures come from a machine with a load average of 60 or
more, so CPU time is more reliable than throughput.

## Flash: worker threads or io_uring

Disk operations first ran as blocking calls on worker threads, which is portable and needs no new
code path. `flash_hit`, one shard, 12 reads in flight, one run each:

| Direct reads through | 16 KiB: MiB/s | CPU µs a read | 1 MiB: GiB/s | CPU µs a read |
|---|--:|--:|--:|--:|
| Worker threads | 267 | 113 | 3.07 | 257 |
| io_uring on the event loop | 508 | 23 | 2.43 | 125 |

Large reads are bound by the virtual disk, whose rate varied from 2.1 to 3.1 GiB/s between runs.
Small reads were bound by the two thread switches. Direct reads now use io_uring. The worker path
stays, for containers that forbid io_uring, and for writes, which no reader waits for.

For a while cache hits beat my "roofline" twofold on 1 MiB reads. The raw reads went into 4 KiB
pages and the arena has huge pages. With huge pages for both, the two are equal.

A 16 KiB hit remains at 74% of the raw rate (55% on an idle machine), bound by one core. The largest
item in its profile (17%) is the notification of the virtual disk. Submitting several reads per
system call would reduce that, and is untried.

## Sockets: readiness, not completion

Sockets use epoll and synchronous transfers, so a cancelled task never leaves its buffer with the
kernel. I did not build an io_uring variant: in a profile of `peer_hit`, set-up included, 80% of the
time is in the kernel, mostly copying and allocating pages, and 8% is in Tidepool's code. Fewer
system calls would change little with replies of 256 KiB.

`sendfile` from the arena would save the sender's copy (12% of that profile). It is not used because
the kernel keeps referring to the pages after the call returns. The node would have to pin them
until the peer acknowledges, or accept checksum failures whenever a page is reused. That copy and
the verification are costs that nginx does not have, and CPU per GiB only equals nginx's.

## TLS

In the profile with TLS, AES-GCM takes 9% and user-space copies 17%: OpenSSL copies each record
before encrypting and after decrypting, and the session collects records into batches. I guessed
that allocating each batch buffer was significant and shared one per thread. Three alternating runs
gave 4.4, 4.5 and 4.6 CPU seconds before, and 4.2, 4.6 and 4.7 after, so I dropped the change.
Kernel TLS would remove the copies, and is untried.
