# One writer on several cores

## Problem

A writer hashed, copied and encrypted every byte on its client's one I/O thread, into 16 MiB buffers that were new each time. A profile of
`publish --checkpoint` of 1 GiB with TLS showed where the time went:

| Process | Largest costs |
|---|---|
| Client | Kernel 56%: two reads of each file, page faults and wake-ups. XXH3 15%, in three passes with SSE2. `memcpy` 11%. CRC 6%, in three passes. AES 4% |
| Source server | Wake-ups 26%: one handoff to a worker for each 256 KiB. Writing to tmpfs, and receiving |
| Node | `memcpy` 25%, receiving 14%, AES 9%, CRC 8% |

## Roofline

CPU s/GiB of one thread, on a busy virtual machine (AMD EPYC), one run each:

| Primitive | |
|---|--:|
| XXH3 in cache: the library's SSE2 build; AVX2; AVX-512 | 0.073; 0.021; 0.017 |
| XXH3, the part's CRC and the sector CRCs in one pass from DRAM: SSE2; AVX2 | 0.31; 0.12 |
| `memcpy` from DRAM | 0.11 to 0.18 |
| `pread` from tmpfs: into one small buffer; into large ones | 0.18 to 0.30; 0.27 to 0.36 |
| `pwrite` to tmpfs | 0.52 to 0.55 |

With about 1.0 for one hop over libssl (see [transport-cost](transport-cost.md)), a publish from tmpfs to tmpfs needs about 2.2: two reads, one hash pass, the hop and
the write. An object's XXH3 is sequential, which limits one object to about 8 GiB/s.

## Design

| Change | Why this form |
|---|---|
| A part is 16 buffers of 1 MiB from a pool, with huge pages after the first four | A chunk is the unit of a fill, and of borrowing. A small writer stays small |
| A worker computes all checksums of a part in one pass, while the next part fills | The transit checksum and the fills' block checksums were passes of their own |
| XXH3 is compiled for AVX2 too | AVX-512 gains nothing from DRAM |
| Only a single attempt moves to another thread, with its own connection | One queue, one concurrency limit and one retry timeout remain |
| Threads follow the rate: one for each 128 MiB/s | A fixed 8 would give a source 1 million connections from 131,072 writers. The first `upload_buffer` still goes through one thread |
| Those connections send payloads of 1 MiB | No read waits behind them, and the server hands off a quarter as often |
| A fill for the host's own node uses its Unix socket | It matters only with few hosts |
| A checkpoint's item is a cached `torch.save` frame around the tensor's memory | `torch.save` pickled each tensor, and computed ZIP's CRC-32 slowly. ISA-L now computes it, so the archive stays valid |

## Borrowed memory

The caller's memory is read once, by the worker that then hashes the copy. The call returns when no thread refers to that memory.

The first design uploaded from it without a copy (dc9b2cd5), and a model-run tester broke it within ten minutes. The checksums read each block three times, and the
upload a fourth time, but only the first and the last read were compared. A byte that changed and changed back gave an **acknowledged, unreadable version** in 2 or 3 of
16 publishes, on all three kinds of source. A single change usually gave no error either, although the manual promised one, and a Hogwild model, which 1f1213b saved
in 0.8 s, failed after 30 s of retries. Hashing a scratch copy of each block would fix only sources that verify the upload, and not the Hogwild save.

That design also needed more code. A connection to a paused peer keeps the frame that it is writing, so each failed transfer had to close its connection, and a directory or an
MD5 store needed a second hash pass. Keeping the Python buffers alive instead is unsafe, since a tensor's storage can be freed while it is referenced. The copy replaced all of that.
The saves under "Result" were measured before it.

## Not done

| Idea | Reason |
|---|---|
| Fill the caches during the upload instead of after it | With eight blobs in flight it saves only the last one's latency. On a busy source it would displace the previous checkpoint minutes before the new one is durable |
| Write on the source server's event loop | It would remove the remaining wake-ups, but a slow disk would stall that thread's reads |
| Hash a mapped file | 0.25 s/GiB, no less than `pread`, and a truncation raises SIGBUS |
| Pinned staging of CUDA tensors in `CheckpointWriter` | It still calls `.cpu()` for each |

## Result

`bench.interfaces.uploads --size-mib 1024`, with TLS and tmpfs, before and after, on 32 cores with a **load average of 50 to 100**. Every run is listed. Wall times are
therefore only indicative, and CPU times drift by a third. [A later entry](../measurements/data-path-after-shared-connections.md) has an idle machine. No change was measured by itself, except for the primitives above.

| Workload | Measure | Before | After |
|---|---|---|---|
| `publish`, source server | s | 3.4, 6.8, 3.1 | 0.9, 1.3, 1.3, 1.2 |
| | CPU s/GiB, all processes | 4.4, 3.8, 4.2 | 2.5, 3.8, 2.9, 2.8 |
| | Of which the client | 2.7, 2.4, 2.6 | 1.3, 1.9, 1.4, 1.5 |
| `publish`, directory | CPU s/GiB | 3.1, 3.8, 3.6 | 2.1, 2.3, 2.4 |
| `publish`, MinIO | The client's CPU s/GiB; MinIO takes 5 to 6 | 4.0, 3.9, 3.7, 2.9 | 1.7, 2.0, 2.1, 1.7, 1.6 |
| `import` of a directory | s | 3.7, 12.0 | 1.4, 1.5 |
| Save, source server | Time ÷ `FileSystemWriter`'s | 2.2, 2.0, 2.9 | 1.0, 0.8, 1.6, 1.2 |
| Save, MinIO | s | 3.5, 8.7, 4.8, 3.8 | 12.2, 9.1, 5.2, 3.5, 2.4 |
| Save of 7,000 tensors | The client's CPU s/GiB; `FileSystemWriter` takes 3.0 to 4.7 | 5.2, 6.0 | 3.2, 3.7 |

The aims were half the CPU time and half of `FileSystemWriter`'s time, and neither is shown. The source server's 1.2 to 1.9 s/GiB barely changed: tmpfs takes 0.5, and
receiving over TLS most of the rest. The roofline of 2.2 is itself above half of the 4.1 before. The save to MinIO shows no gain in time; in its three slow runs
`FileSystemWriter` was also two to seven times slower than usual.

A write of 8 KiB by fsspec URL took about 90 ms on that machine: 73 in the commit, 9 to begin the draft, and 4 for the upload. It is the commit's sequence of
durable steps that would have to shrink, and it was left alone.
