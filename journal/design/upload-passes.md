# The passes over an uploaded byte

## Problem

After [upload-pipeline](upload-pipeline.md), a publish with TLS still took 86% of the release's CPU time, where the aim was half. A save took as long as
`FileSystemWriter`, where the aim was half too. Unless stated otherwise, figures are from `bench.interfaces.uploads` with tmpfs, on a 32-core Xeon virtual machine
with a **load average of 50 to 100**. CPU times repeat within a tenth there, and wall times are only indicative.

## The passes

CPU s/GiB of a publish to `tidepool source`, from one profile before and one after.

| Process | Pass | Before | After | Least | Why it remains |
|---|---|--:|--:|--:|---|
| Client | `pread` of the file | 0.66 | 0.42 | 0.30 | `dd` needs 0.30, into a buffer that stays in the cache. An upload keeps its bytes for a retry |
| | XXH3 and two CRCs | 0.26 | 0.11 | 0.08 | The stored format, and the checksum in transit |
| | Copies around libssl | 0.18 | 0.17 | 0.13 | The first is the read from DRAM |
| | AES-GCM and libssl | 0.21 | 0.17 | 0.13 | |
| | TCP, page allocation, wake-ups, the rest | 0.48 | 0.33 | 0.20 | This kernel zeroes each socket page |
| Source | Receiving, libssl and its copies | 0.50 | 0.45 | 0.35 | |
| | CRC | 0.06 | 0.06 | 0.03 | It covers memory too, and connections without TLS |
| | Writing to tmpfs | 0.55 | 0.55 | 0.50 | `dd` needs 0.53, mostly to allocate, charge and zero 4 KiB pages |
| | Wake-ups, the rest | 0.30 | 0.20 | 0.05 | |
| Both | | 3.2 | 2.45 | 1.8 | |

The release 1f1213b takes 3.6 to 3.8 on this machine, so half is 1.85, which equals the sum of the least costs (estimates, apart from `dd`). **The aim is missed:** the ratio is 0.66. The file
system and one TLS hop are now 90% of the time. The rest needs kernel TLS, which this kernel lacks, or huge pages in the source's file system.

## Changes

| Change | Gain | Why this form |
|---|---|---|
| A worker fills a slice of 256 KiB and hashes it at once | 0.13 s/GiB, by the profile | The bytes came from DRAM again |
| A file's buffers are allocated after the wait for capacity | Up to 256 MiB of memory | Eight files each held two windows. `POSIX_FADV_WILLNEED` replaces their concurrent reads: 512 MiB from a cold disk took 0.61 to 0.74 s, against 0.62 to 0.80 |
| No second read of a file that provably had no writer | 0.3 s/GiB: `dd`'s 0.24 and XXH3 | See below |
| Up to four parts of one object are filled at once | Removes a serial 0.36 s/GiB from a save | Only XXH3 is sequential. A part that is not the oldest pays a second pass for it, so several objects share the four |
| Every borrowed byte is copied by a worker, also for `Draft::Write` | | The I/O thread copied small tensors and whole `write` calls |
| `CheckpointWriter` passes on 48 MiB at a time | Overlaps 0.09 s/GiB | It computed the ZIP CRC of every tensor before the first upload |
| A server's threads take connections in turn | Not measured alone | The kernel's hash leaves on average 2.7 of 8 threads without any of 8 connections |
| A fill runs beside its upload while uploads take under 250 ms | A save of 2 GiB: 1.36 to 1.40 s to 1.13 to 1.32 | A save is limited by `upload_buffer` ÷ a part's lifetime: 256 MiB gave 0.88 to 1.06 s for 2 GiB, against 1.36 to 1.40. 16 server threads gave nothing |
| A node reads a snapshot into the upload's buffers on workers, with 128 MiB and 8 threads | The last two: 1.0 s/GiB to 0.74 to 1.1 | It copied each byte twice on a thread that serves reads |
| A commit checks blobs one by one, up to two for each endpoint and directory | 1,087 requests for 768 writers on 16 servers, against about 3,000 (calculated) | A listing asks every endpoint. With 432 writers and 31 servers, the commit came 3.4 s after the last byte |

| Result, as a ratio to `FileSystemWriter` in the same run | Source server | Directory | MinIO |
|---|---|--:|--:|
| `CheckpointWriter`, 2 GiB for the server and otherwise 1 | 0.47, 0.50, 0.56; before, 0.75 and 0.92 for 1 GiB | 0.66 | 1.2, with 5.4 CPU s/GiB in MinIO |
| `CheckpointManager`, 1 GiB, until `wait` returns | 0.75, 0.78, 0.82; 2.2 for the first save, which allocates its memory | | |

The manager **misses** 0.5. Its staging copy, about 0.25 CPU s/GiB, and its snapshot precede the upload. A part then passes through a verified copy and a separate hash pass.

### A file without a writer

Timestamps miss writes through a mapping, so a new file, and any file on tmpfs, was read twice. But a writable mapping keeps its file open for writing. The kernel refuses a read lease
while there is such a file, and inotify reports its last close. A lease before and after the read, with no event between them, therefore proves that the file had no writer.
Without that proof the file is read twice, as before: if it has another owner, lies on a network or overlay file system, or is a memfd, whose creator does not count as a writer.

| Option | Why not |
|---|---|
| Hold the lease during the read, without inotify | A writer's `open` would block for up to 45 s if the publisher is paused, and fail with `O_NONBLOCK` |
| One inotify instance for each file | Its `close` takes 12 to 24 ms, and a user has only 128 |
| Combine the block CRCs into the part's | At most 0.02 s/GiB, since the block is in the first-level cache |

## Small publishes

A write by fsspec URL publishes a version. Through a proxy that adds 20 ms to each S3 request, it took 18 requests in a row, where s3fs needs one:

| Step | Requests in a row: before | After | Durable writes |
|---|--:|--:|--:|
| The writer checks the source's identity, and stores its blob | 2 | 2 | 1 |
| A stamp, its three checks, and the check of the blob | 5 | 4 | 1 |
| Two checks of the identity, and the commit record | 3 | 3 | 1 |
| A stamp and its checks, the check of the record, and of the epoch | 6 | 4 | 1 |
| A check of the identity, and the index entry | 2 | 2 | 1 |

Independent checks now overlap. **The write remains many times slower than s3fs.** The five writes and most checks are ordered by the rule that a disk which is exchanged at any one
time is detected, and etcd adds five durable writes and about 15 reads. The two stamps cannot be one, because the first precedes the version's number and the second follows its record. A write near
s3fs's time needs a commit that is one conditional write to the source. Until then, many small files belong in one transaction or draft.
