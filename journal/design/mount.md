# Mount: page cache, read-ahead and libfuse

The mount serves two patterns that conflict: large sequential reads (`tar`, safetensors) and random
windows of a few KiB through `np.memmap`. Unless stated otherwise, figures are from a warm 1 GiB object with the page
cache dropped, on a machine at a load average above 100.

## Kernel read-ahead

The first version raised the mount's `read_ahead_kb` to 4 MiB, on the guess that 128 KiB requests
limit sequential reads. That was wrong twice. The setting had no effect, because it was written
before the FUSE handshake and read back as 128 afterwards. And when set by hand, it only did harm
(median of three):

| Read-ahead | Sequential, MB/s | Mapped 16 KiB windows/s | KiB read for each window |
|---|---|---|---|
| **128 KiB (default)** | 582 | 2,724 | 128 |
| 512 KiB | 523 | 1,417 | 491 |
| 1 MiB | 462 | 704 | 999 |
| 4 MiB | 638 | 253 | 3,247 |

The kernel uses the same value for the read-around of a page fault. Commit 499ec0c removes the code.
On an idle machine a larger value may help sequential reads, but the cost to mappings would remain.

## Page cache or direct I/O

Three alternating runs of 64 MiB reads gave 334, 531 and 504 MB/s through the page cache, and 2,338,
1,473 and 1,453 MB/s with `O_DIRECT`. The mount process used about 0.5 s of CPU a GiB either way.
The reader's own CPU time fell from 0.7 s to 0.03 s, so the cost is in the kernel's page cache.

The page cache stays the default. Without it each small read, such as an 8-byte index entry, is a
round trip to the mount process. The price is 1.96 times rclone's rate on 64 MiB reads, against a
target of 2. A program that reads large ranges can pass `O_DIRECT` itself.

On ten reserved cores both mounts got faster, and the ratio stayed: 1,063 against 550 MB/s in three
runs (1.93), and 1,364 against 504 in one earlier run. Two further options were considered and not
built. Direct I/O for every large file would make each small read a round trip. Read-ahead that the
mount requests on its own files would keep the mountpoint busy, and could block the process's exit.

Five more alternating runs of the same mount code on six cores gave 1,126 against 509 MB/s (2.2), and
6,902 against 3,477 reads/s of 16 KiB (1.99), so the miss is within the variation between runs. During
64 MiB reads the reading thread is on a CPU for 76% to 86% of the time, in the kernel's page cache. An
infinitely fast mount process would therefore gain at most about 30%, and the code stays as it is.

## Read-ahead for mappings

A page fault waits for one 128 KiB request, and the reading thread allocates its pages. The mount now detects
sequential misses and calls `posix_fadvise` on its own files from four threads, which was rejected above. Copying
a mapping of 1 GiB of memory hits, five runs at a raised priority on a machine at a load average of 40 to 90:

| Design | GiB/s | CPU s/GiB: reader, mount |
|---|--:|--:|
| Before | 0.79 to 0.89 | 0.95, 0.9 |
| `MADV_HUGEPAGE` in the reader, in the hope of large folios | 0.82 to 0.97 | 0.95, 0.75 |
| 4 threads, 128 KiB a call | 1.27 to 2.18 | 0.28, 1.5 |
| 1 thread, 256 KiB a call through `POSIX_FADV_SEQUENTIAL` | 1.35 to 1.66 | 0.29, 1.35 |
| 2 threads | 2.08 to 2.46 | 0.28, 1.5 |
| 2 threads, 4 MiB for each turn instead of 1 | 1.59 to 2.42 | 0.29, 1.3 |
| **4 threads** | 2.89 to 3.09 | 0.26, 1.6 |

The first three rows ran at twice the load of the others. The reader's 0.26 s, for mapping and copying 4 KiB pages,
bounds the rate at 3.8 GiB/s. At normal priority and a load average of 100, the third row gave only 0.74 against 0.57,
because the gain comes from other cores.

`bench.interfaces.mount_reads` also times the unmapping. At a raised priority, the final code's medians there were 1.31 and
1.80 GiB/s, at load averages of about 85 and 70 on 32 cores. So 2 GiB/s needs idle cores, and is unmeasured on a quiet
machine. Random 16 KiB windows gave 59 to 71 MiB/s against 92 in one alternating run, with ranges that overlap.

`FUSE_NOTIFY_STORE` was not built. It waits uninterruptibly for a page that an unanswered request has locked, while it
holds `/dev/fuse` open, so a killed mount could hang for ever. The loader's threads have their own descriptor table for
the same reason. Passthrough needs `CAP_SYS_ADMIN` and a complete local file. The remaining cost is that the mountpoint
is busy while a window is requested.

## Small files

Eight processes read 20,000 warm files of 8 KiB in 0.94 s, against 0.10 s from tmpfs. Each lookup listed the prefix `KEY/` on the I/O thread, to learn that the key is no directory.
Cached pages now answer that on the caller's thread, which gives 0.67 s (`bench.interfaces.file_reads`, medians of three on a busy machine). The rest is three requests for each file:

| Seconds | Local | Mount | Before |
|---|--:|--:|--:|
| First `stat` | 0.03 | 0.26 | 0.44 |
| Then the first read, unbuffered | 0.06 | 0.34 | 0.31 |
| The same again | 0.06 | 0.06 | 0.06 |
| Again with Python's buffered `open` | 0.07 | 0.24 | 0.23 |

The last row shows the price of a request that does nothing, 0.17 s: presumably the `ioctl` of `isatty`, whose refusal the kernel does not remember. Three of them and the local time make 0.58 s.
The mount is therefore within 1.2 times of what FUSE allows through `/dev/fuse`, and still 7 times slower than tmpfs. FUSE over io_uring needs libfuse 3.18, which is not usable (see below).

Four readers of 1 GiB of warm large files take 0.17 s, against 0.06 s from tmpfs. The mount process then uses 1 CPU s, of which the kernel has 75%, mostly to allocate, charge and fill 4 KiB pages
of the page cache. Copying and verifying the blocks is 16%. Only direct I/O avoids that cost, with the drawback above.

## libfuse

- `stat(1)` and safetensors hung on the mount while `os.stat` worked. The kernel stack showed a
  `statx` request without a reply. libfuse 3.18 drops that request if it is built without
  `HAVE_STATX`, which matches conda-forge's 3.18.2. Version 3.17.4 answers, so it is pinned.
- SIGTERM did not unmount, because `fuse_set_signal_handlers` skips signals that already have a
  handler, and the command line installs its own.

## Keys that are not paths

They were omitted with a warning in the mount's log, so `cp -r` and `tar` made an incomplete copy and
exited with 0.

| Option | Drawback |
|---|---|
| Refuse to mount | It needs a scan of the whole manifest, and one key makes a dataset unusable |
| Fail the directory's listing | The same for `os.listdir`, and imports from S3 can have `a` beside `a/b` |
| Percent-encode the name | It renames valid keys that contain `%`, and cannot shorten a long name |
| A prefix of the name, a marker and a hash (chosen) | A lookup of a long name scans the keys that share its first 229 bytes |

The name is computed, so the mount needs no table, and a path without the marker costs one string search.
