# Why random jobs miss their limits

`bench.sweep --tls --first-seed 41000 --count 20 --parallel 2` ran once at a0454379, on 32 idle cores. 8 jobs met every limit, and 4 stalled over 3%.

| Cause | Seeds | Evidence |
|---|---|---|
| Source bytes: small reads are rounded to sectors or blocks | 41008, 41009, 41011, 41013, 41019 | The source sent 1.09 to 1.62 times the bytes that reads got from it. The limit adds only a tenth of the bytes read |
| Source bytes: announcements | 41001, 41002, 41012 | See below |
| Source bytes: not isolated | 41015, 41017 | Both restart. 41015 passes on 4 hosts without faults |
| Stall: a save waited for cache fills over a slow peer link | 41011 | The commit took 11.7 s instead of 2.7, and the next save blocked |
| Stall: probably the source's latency tail | 41012 | A p99 of 420 ms during its fault, 690 reads a step, and 500 ms of prefetch |
| Stall: not isolated | 41002, 41004, 41008, 41014, 41017 | Each has a slow peer link, but the worst steps of 41004 and 41017 are outside it |
| First step | 41004, 41008 | 10% over the limit |

Six seeds were repeated after [these changes](../design/announcements-cost-no-hits.md), once each, on a machine with a load of 70 to 140. Their times cannot be compared.

| Seed | Source MiB: limit | Before | After | Stall, %: before | After |
|---|--:|--:|--:|--:|--:|
| 41001 | 6,777 | 6,818 | 6,194 | 0.4 | 0.3 |
| 41002 | 11,347 | 11,387 | 10,509 | 1.0 | 3.8 |
| 41012 | 14,463 | 15,400 | 14,042 | 7.5 | 8.5 |
| 41009, with its restart | 3,753 | 4,095 | 4,034 | 5.2 | 6.3 |
| 41011 | 3,556 | 3,796 | 3,827 | 8.1 | 0.9 |
| 41019 | 3,572 | 3,681 | 3,705 | 0.7 | 0.8 |

A writer now abandons a blob's fills after four times the duration of its upload, or 2 s. On the busy machine, 41011 had stalled 4.1% without that.

The rounding needs a smaller unit of verification. A whole packed object could be checked against its object checksum, and read exactly; that was not built.

## Seeds 42000 to 42009

They ran once at 8f7ea715, on a machine with a load of 60 to 130. **4 of 10 met every limit, and 2 stalled over 3%**, so both targets are still missed. The earlier build passed 2 of the first 9 there.

| Cause | Seeds | Evidence |
|---|---|---|
| A [priority inversion](../design/window-overtaking.md) in the first step, now fixed | 42004 | 1.26 s before, and 0.38 after |
| Source bytes, with caches of 64 to 319 MiB | 42000, 42001, 42002, 42007, 42009 | 1.03 to 1.41 times the limit. Rounding to blocks explains 42002, whose source sent 1.32 times the bytes that reads got from it. The others were not isolated |
| Stripes of 1 MiB under a request limit | 42003 | 14,297 requests for 12,014 MiB. The limit of 299 a second assumes 4 MiB each, and the source stays below 300 MiB/s |
| Not isolated | The stall and first step of 42007; the restart of 42000 | Both have slow peer links |

## Seeds 42010 to 42021

Twelve ran at 0ad41b1a on 32 idle cores, four at a time, with all their flash files on one virtual disk. **2 of 12 met every limit, 7 stalled over 3%, and 9 missed the limit on source bytes.**
Five of those seven were repeated on a busy Xeon, one at a time and with files in tmpfs. Each cell is one run. Most of the stall belonged to the first setup, whose disk and concurrency were not varied separately.

| Seed | Stall, %: shared disk; tmpfs | Source / read: shared disk; tmpfs; limit | Missed in tmpfs | Source MiB above the reference | Of which no read got |
|---|---|---|---|--:|--:|
| 42012 | 23.5; 0.72 | 0.56; 0.27; 0.16 | Source bytes | 423 | 211 |
| 42013 | 6.7; 2.4 | 0.31; 0.21; 0.27 | First step, wall, stall, worst step | | |
| 42015 | 15.3; 0.11 | 0.33; 0.28; 0.32 | Nothing | | |
| 42016 | 11.8; 0.08 | 0.70; 0.56; 0.52 | Source bytes | 584 | 395 |
| 42018 | 7.4; 0.07 | 0.55; 0.48; 0.46 | Source bytes | 398 | 309 |

Nine of seeds 42010 to 42019 also ran there with `--max-disk-gib 3`, two at a time. Three passed, four missed the limit on source bytes, and four that on the first step.

**Source bytes are the commonest miss.** The last column is the [rounding of small reads](../design/partial-blocks.md) to blocks and sectors, with at most 14 MiB of hedges. Two of the reduced jobs show the other causes:

| Source MiB | Reference | Limit | Unchanged | 12 MiB more memory on each host | `checkpoint_share` of one checkpoint |
|---|--:|--:|--:|--:|--:|
| 42010: 64 MiB of cache on each host, with checkpoints | 715 | 1,229 | 1,340 | 720 | 1,147 |
| 42018: 81 MiB, without faults; 1,328 without announcements | 874 | 1,116 | 1,361 | 1,047 | |

- **Buffers** [take memory from retained data](../design/buffer-allowance.md), and the reference has none. Adding a sixth to these caches is enough to pass.
- **A publish keeps the previous checkpoint** until it is complete, and the reference keeps one. Evicting the previous one first would save about 14% here, but a restart during a publish
  would then be cold. That was rejected, and `checkpoint_share` gives the choice.
- **Seed 42013** has stripes of 1 MiB under a limit of 505 requests a second, as 42003 had. Its reduced job read at most 465 MiB/s from a source of 1,481. Larger stripes would change the placement, and were not tried.
