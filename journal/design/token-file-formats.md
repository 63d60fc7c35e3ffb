# Which objects are token files

**Problem.** `TokenWindowDataset` returned the bytes of `.bin.gz`, `.npz` and `.safetensors` objects as tokens, and read a
`.npy` shard that was cut to 16 KiB as a short one: 69,568 of 98,304 tokens, without an error. Model-run testers found both by
recreating public bug reports about other loaders. The check knew only `.json` names and NumPy's magic number.

| Option | Result |
|---|---|
| A table of magic numbers | Rejected. It is never complete, safetensors has none, and a short one such as gzip's occurs in tokens. It also needs a read for each of up to 32 million objects |
| A table of refused extensions | Rejected. Each format that it omits is a wrong answer |
| A flag that turns the check off | Rejected. It would also admit the `index.json` beside the shards |
| **A table of accepted extensions, and `raw_pattern` for other names** | Chosen. An omission is a refusal that prints the pattern to pass, and no read is added |

A name without an extension is accepted, as shards often have none. A width such as `.u32` must match `dtype`. `.npy` is accepted
with or without a header, since memory-mapped arrays often get that name. A header must also match the object's size. Declared
objects are not inspected, which is the remedy for tokens that equal NumPy's magic number.

The first design missed a shard that is cut to less than one window: no read ever reaches it, so the check at the first read
does not run. The constructor therefore inspects up to 32 such objects, besides its 32 others. That missed a truncated one among more than 31. If the
sample has a `.npy` header, it now inspects every object without a window. Raw datasets, and shards of at least one window, cost no further read.

## A `.npy` array with a raw name

A model-run tester put a float32 array named `050x.bin` among 100 raw shards. The loader delivered 266 of its windows before the shuffle reached
the first one. Outside the sample of 32, only a `.npy` name or a window near offset 0 caused a header read.

The counts below are calculated from the block shuffle's order, for shards of 64 MiB and windows of 8 KiB.

| Option | Result |
|---|---|
| Inspect every object at creation | Rejected. 32 million reads do not fit in 1 s, and every rank would repeat them |
| Inspect every object before its first window, at any object count | Rejected. With 9.4 million shards, 88% of a rank's windows are of an object that is new to it at 1,024 ranks, and 99.97% at 131,072, so its reads nearly double for the whole run |
| Take the header from the object's first block, which many windows share | Rejected. The first 4,096 blocks of that order belong to 4,096 objects, and only 116 are first blocks. The headers would add 97% to the source's requests |
| **Inspect before the first window, if a process can remember all objects** | Chosen, for up to 65,536 objects in a dataset or a mixture. A process reads each header once, and the loader announces it with the object's blocks and windows |
| Record in the manifest whether an object starts with the magic number | Not built. It would cover every object count without a read, but changes the writers and the statistics, and covers no existing version |

At the limit, the cost lasts long: one of 1,024 ranks reads a header for 83% of its first 10,000 windows, and for 49% of its first 100,000.
A `raw_pattern` that matches the shards avoids these reads. Once a process has inspected every object, a batch costs only a comparison.

CPU time of one process for its first epoch, in µs a window of 1 KiB, on a warm cluster and a heavily loaded machine. The runs alternated:

| Objects | Windows of each | Without the check | With it |
|--:|--:|---|---|
| 200 | 128 | 31.5, 31.1, 25.6 | 26.1, 26.4, 24.6 |
| 2,000 | 8 | 26.0, 30.0, 29.7 | 37.3, 26.7, 33.9 |

The stall on a cold cluster was not measured.

## The limit was a wrong answer

Above 65,536 objects, the first design skipped the inspection, and delivered such an array's windows. The rule now has no exception: a process inspects an object
before it delivers a window of it. Only the memory is limited: a process remembers 131,072 keys for all its datasets, and then starts again. That also removed the heuristics for windows near offset 0.

The price is the one in the second and third rows of the table, for shards that are not declared with `raw_pattern`. The headers are announced with the blocks, so they add no round trip to a step.
With `shuffle="streams"`, a rank reads all 128 windows of a block, so the same header adds under 1% to its reads (calculated). A flag in the manifest would remove the cost for new versions, but not the rule, which old ones need.

## What remains

An archive that is named `.bin`, or has no extension, is read as tokens. Every byte string is a valid array, and
`np.fromfile` returns the same values (`test_control_numpy_also_reads_a_misnamed_archive_as_tokens`).

**Tests.** tests/python/loading/test_token_files.py.

## The checks in full

Any bytes are valid tokens, so `TokenWindowDataset` reads only objects whose name declares a raw array: no extension, `.bin`, `.raw`,
`.npy`, or the width of `dtype`, as in `.u16`. A shard number such as `.part1` may follow. Declare other names with a shell pattern, as in
`raw_pattern="*.tok"`; matching objects are not checked. A listing must have one file type. A `.npy` header must match `dtype`,
`header_size` and the size of its object, which is checked at creation for a sample and for each `.npy` object without a window, and for the others before their first window is delivered.
That costs each process a small read for each object, whatever its name. With millions of objects, that is one for nearly every window, except with `shuffle="streams"`. A `raw_pattern` that matches the shards avoids them.
