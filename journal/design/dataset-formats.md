# Megatron, tar, Parquet and MDS, and a loader without a framework

## Problem

Only raw token files under PyTorch had an exact resume and announced reads. Loaders written on `ResumableDataset` for a trial reached 0.39 of a local memory map for
Megatron data, and indexed tar shards at 9 MiB/s in every rank. The design size is 600 TB in 9.4 million shards, with 10^11 documents, so no rank may scan or hold a table.

## The loader

The datasets moved to `tidepool.loading`. The classes of `tidepool.torch` derive from them, and override only the process group, tensors and collation, so their pickles and orders are unchanged.
`Loader` computes a step's cursor from the first one by division. It has no mutable position, so none of the rules for Lightning, Fabric and Accelerate applies to it.
`tidepool.torch.DataLoader` refuses a dataset of `tidepool.loading`, which would ignore the process group and give every rank the same samples.

## Where the index is

| Option | Result |
|---|---|
| The format's own: `.idx`, `index.json`, Parquet footers | Rejected. Each needs a read for every shard to count the samples, and tar has none. `index.json` would have about 5 GB (calculated) |
| A companion dataset | Not built. It could index old versions, but needs its own grants, retention and pin, and a second agreement of the ranks |
| **Objects in the same version** | Chosen. The manifest's hash of the prefix detects a stale index from a few pages. Selections skip `.tidepool-index/`, or a `ShardDataset` would deliver it |

Every format is a table of 16-byte rows: offset, size and object number. The manifest maps the number to a key, so a reader needs no table of shards and no cache of its own.
A rank keeps 40 bytes for each part, of which 600 TB have about 8,700. The price is one more dependent read for each sample, and three for Megatron. The announcer makes them first.

A hash of each key decides where a part ends, and a part is named by a digest of its objects. Resuming, appending and dividing the work among machines are then one rule: scan the parts that do not exist.
With parts of equal size, one inserted shard would have shifted all later ones. Progress is committed as partial versions, which displace no complete version from the retention.

The tar parser is 200 lines of our own. libarchive is no dependency yet, and the same parser must decode one sample from the middle of an archive.

## Packing documents

| Option | Result |
|---|---|
| Megatron's: permute all documents, and store the prefix sums | Rejected. 10^11 documents need a table of 1.2 TB for each seed and epoch (calculated), and each document is a source request |
| Permute documents within groups of whole documents | Not built. Groups do not line up with the shuffle's blocks, so a block of 2 MiB would load a whole further group |
| **Cut the stream into cells of about 1 MiB, and permute all documents of a cell but its first and last** | Chosen. A cell keeps its bytes, so a block of whole cells is one range. Packing a cell of 500 documents takes about 4 µs |

Neighbors in a sequence therefore come from one MiB of the corpus, and every epoch has the same sequences in another order. No model was trained to compare losses.

## Checks

A model-run tester found that an update dropped the earlier `--exclude`, that `first_step` without a state repeated step 0, and that the patterns for metadata files also omitted `license_plates-1.tgz`. All three are fixed.

tar samples are compared with WebDataset's reader, on archives of its writer, `tarfile` and GNU tar in four formats. Parquet is compared with pyarrow. conda-forge has neither Megatron nor MosaicML Streaming,
so their writers in tests/support/formats.py follow those projects' source: `indexed_dataset.py`, `mds/writer.py` and `mds/encodings.py`. No file of their real writers was read.

## Results

`bench.interfaces.format_rates` and `format_stalls`, on 32 idle cores. Batches have 64 samples, and each loader has two workers or threads. Three runs:

| Measure | Target | PyTorch loader | NumPy loader |
|---|---|---|---|
| Megatron ÷ the same packing on a memory map, warm | 1 | 1.10, 0.85, 1.08 | 0.71, 0.75, 0.80 |
| The same, cold | 0.8 | 0.77, 0.70, 0.86 | 0.60, 0.63, 0.69 |
| Shuffled tar, cold ÷ WebDataset's stream from the same MinIO | 2 | 0.89, 0.91, 0.88 | 2.20, 2.27, 1.89 |
| Stall of any format in 25 steps of 2 s, with a paused and a killed peer | 0.5% | At most 0.03% | At most 0.02% |

Indexing tar shards took 1,459 to 1,800 MiB for each CPU second of the indexing process.

## What each change gave

| Change | Result, on a busy machine |
|---|---|
| A mixture reads its indexed datasets in threads, and now [decodes in one](../bugs/mixture-decodes-in-several-threads.md) | 200 cold Megatron datasets at 20 ms: the first batch in 1.3 and 1.6 s instead of 12.2 and 12.8, and later waits under 0.03 s instead of up to 2.1. A batch of 64 from about 55 datasets costs 65 ms of CPU time instead of 37 |
| A worker sends the lengths of the pieces, and the training process fills the positions | Megatron through PyTorch, warm: 0.94 and 1.04 of the memory map, from 0.60 and 0.89 |
| The NumPy loader starts its next read in another thread | Before, it stalled 0.26 to 0.6% with `shuffle="streams"`. The table's runs differ in the shuffle and the machine too, so this gain is not isolated |
| A worker sends tar samples in shared memory instead of its pipe | Removed: 1.27 and 1.37 of WebDataset when cold, from 1.27 and 1.33. I had guessed that the pipe's copies were the limit |

## What stands in the way

These profiles are of warm epochs of 192 MiB on a busy machine, with three runs each. Cold epochs were not profiled.

- **Megatron does at run time what the reference does beforehand.** The NumPy loader needs 98 to 102 µs of CPU time for a sample, and 59 to 66 without announcements. Of the difference, 26 are the client's
  I/O thread, which schedules each of 3.3 ranges even if it is a local hit, and the rest is a second lookup. A read divides into 14 µs for the tokens, 11 for its cell's index rows (about 9 KiB for a sample of
  4 KiB), 5 for packing that cell, 13 for the two int64 arrays, and NumPy calls. The reference has its packing in memory, and pays only for the arrays and their transfer.
  A cache of packed cells would save the rows and the packing twice, but was not built: the more ranks share a cell's 256 samples, the fewer hits each has.
  Releasing the GIL in `fill_positions` gained nothing, and was removed: 42 to 47 µs of wall time a sample, from 42 to 47.
- **Tar through PyTorch is bounded by the loader's pipe.** A control without storage, whose two workers return slices of constant bytes of the same sizes, takes 118 to 134 µs a sample: 1.5 to 1.9 times the rate of
  WebDataset on local files (202 to 228 µs). So the target of 2 is out of reach for samples that are pickled as bytes. `TarDataset` takes 171 to 193 µs there, and 77 to 96 with the NumPy loader's threads.
- Creating a dataset reads its root, so a mixture that is created in a loop pays a cold round trip for each: 11 to 12 s for those 200.
- One process indexes 3,000 to 4,300 small shards a second (100,000 of tar and of MDS), or 13 million documents (50 million), and plans 100,000 unchanged shards a second. So 9.4 million shards need
  about 45 minutes besides their bytes, or `--shard-count`, and an append needs 100 s (both extrapolated).
