# Training steps during an asynchronous save

## Problem

A 4 GiB `async_save` stretched a 50 ms step to 400 ms, against 100 ms with `FileSystemWriter`. All times
below are from a busy 32-core virtual machine (load average 25 to 80).

The first guesses were the upload's CPU time and the I/O thread that reads share. A thread that sleeps for
1 ms and records each longer gap showed otherwise: no gap above 32 ms during the upload, and the long ones
when the save ends. That is when PyTorch frees the staged copy, at about 200 ms a GiB, with the GIL held.
Both writers have this stall, and which is worse depends on the tensor sizes and on `malloc`:

| Tensors in 4 GiB | Longest gap in ms, commit 059ee5d | `FileSystemWriter` |
|---|---|---|
| 2 | 310 | 393 |
| 64 | 25 | Under 25 |
| 256 | 145 | 877 |
| 1,024 | 385 | 678 |

## Options

Each row stages 4 GiB as 2 and as 1,024 tensors, three times each, and frees it on one thread while another
sleeps and maps a page in a loop.

| Staging memory | Copy, s | Longest gap, ms |
|---|---|---|
| PyTorch's `BlockingAsyncStager` | 1.1 to 4.8 | 330 to 798 in 9 of 12 runs, else 3 to 30 |
| `mmap` blocks, which Python unmaps without the GIL | 1.1 to 2.3 | 29 to 820: `munmap` blocks the other thread's `mmap` |
| The same with huge pages | 1.5 to 9.6 | 3 to 33 |
| `mmap` blocks, released by `madvise` in steps of 4 MiB (chosen) | 0.9 to 2.2 | 5 to 10 |

Huge pages free 20 times faster, but their first use was up to 6 times slower here, and the copy blocks
training. A buffer that is kept between saves would avoid both costs, and hold a checkpoint's size in memory
for the whole job; `async_save(async_stager=...)` already offers that.

## The I/O thread

The second guess was right for steps that read from Tidepool. With the new staging, their worst times were
still 347, 877 and 471 ms. With a second client for uploads, and so a second I/O thread, they were 62, 63
and 62 ms.

## Result

`bench.interfaces.async_save`, 256 tensors, one PyTorch thread, alternating runs. With four threads, the
machine's load hid any difference in `compute` steps.

| Worst step of each run, ms | `FileSystemWriter` | `CheckpointWriter` |
|---|---|---|
| `dispatch` | 861, 857, 943 | 132, 113, 124 |
| `compute` | 514, 928, 862 | 113, 172, 152 |
| `read` | 391, 76, 136 | 223, 69, 1,043 |
| `read`, five more runs to examine that outlier | 911, 58, 56, 59, 61 | 65, 63, 64, 63, 66 |

The outlier did not recur, and the checkpoint evicted no sample in those five runs, so its cause is unknown.
The call itself blocks for 3 to 4 s with either writer on one thread, mostly in page faults. When `malloc`
happens to keep the previous copy, `FileSystemWriter` needs only 0.5 s and has no stall; we always return the
memory.

## Reuse

New pages cost more than the copy. The blocks of an ended save are now marked with `MADV_FREE` and kept for the next one, so the
kernel takes them back only when it needs memory. Staging 64 tensors of 16 MiB on one thread took 262,144 page faults and 0.7 to 2.4 s of CPU
each time. From the second save on it takes no fault and 0.24 to 0.28 s (three saves each, load average about 70).
