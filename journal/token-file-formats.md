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

**Remaining.** An archive that is named `.bin`, or has no extension, is read as tokens. Every byte string is a valid array, and
`np.fromfile` returns the same values (`test_control_numpy_also_reads_a_misnamed_archive_as_tokens`).

**Tests.** tests/python/test_token_files.py.
