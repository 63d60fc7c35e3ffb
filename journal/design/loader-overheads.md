# Loader overheads: mixtures, small files, local hits and the ranks' store

Times are from 32 idle cores, against ceeaef7. The changes of a section were measured together.

## Large mixtures and small files

With steps of 0.1 s and two workers, 80 steps waited 21.5 s for a mixture of 888 datasets, and 16.9 s for 200,000 files of one window each (one run). Both now wait 0.01 s, or about 0.1%, in each of three runs.

| Cause | Change |
|---|---|
| Each batch waited for the announcer's thread | A batch that finds it busy skips its call, and the next call catches up. The first batch waits only until the blocks in use are announced |
| The interleaving visited 887 nodes in NumPy, and a permutation took eight rounds of array operations for a few samples | Both are in C++, and the tree is built once. The output is unchanged |
| A block was bisected in Python, down to one range for each object | The [sample index](sample-index.md) returns its ranges without the GIL, in a list that Python does not unpack |
| A batch read its sources one after another | Reads of token windows start together. Added after reading the code; its gain is not measured |

Small files are still announced one by one, every 2 s. One range for each run of packed objects would save the node that work. Creating the datasets of a mixture is still serial, and each inspects up to 64 headers.

## Local hits

`python -m bench.interfaces.loader_rate`: tokens a second, divided by those of PyTorch's loader on memory-mapped files, with four workers.

| Window, batch | Before | After |
|---|---|---|
| 2,049, 32 | 0.68, 0.69, 0.71 | 1.32, 1.44, 1.61 |
| 2,049, 256 | 0.77, 0.80, 0.70 | 1.08, 1.19, 1.18 |
| 512, 32 | | 1.86, 1.60, 1.86 |
| 512, 256 | | 1.05, 0.99, 1.55 |
| 8,192, 32 | | 1.11, 1.03, 0.92 |
| 8,192, 256 | | 1.17, 1.14, 1.22 |

A batch is read into one array and converted once, into shared memory, without a tensor for each window. That applies with the default `collate_fn`, and not to a mixture.
Both loaders are then limited by the training process, which connects to the worker for each shared tensor and maps it. A batch of up to 256 KiB therefore crosses the worker's pipe in its stored dtype.
On a busy machine, that alone raised the ratio for 48 windows of 2,049 tokens from 0.99 to 1.40. Larger batches were not tried in the pipe, because their conversion would take the training process's time.

## The ranks' comparison

Each rank made 31 requests to the process group's store, and 20 for each further dataset. One thread serves them, at 24 µs each: 24 s for 32,768 ranks, and hours for a mixture of 888 datasets.

| Change | Effect |
|---|---|
| A dataset is compared when it gets a loader, with one digest of all its versions | The datasets of a mixture make no request |
| Only 64 ranks store the handle of a version that is opened by number | The others open it without a request |
| The attempt is not read again once all ranks have confirmed it, and it includes the world size | Most repeated requests are gone |
| Sets of ranks are counted only under model parallelism | Two fewer for each comparison |
| Ranks send a digest, and only the first its description | No 200 KB value from each rank of a large mixture |

A test counts 14 requests for a rank, with one dataset or 50. A path without a number adds up to two for each dataset. By the same 24 µs, that is 11 s for 32,768 ranks and 44 s for 131,072. Both are extrapolated.
The arrival timeout now grows with the world size, so the comparison is not skipped there.

Comparing only a sample of the ranks was rejected, because one deviating rank would go unnoticed. Merging the arrival counters would leave about 10 requests. A further factor of eight needs the ranks of a host to agree locally first, [as they now do](rank-comparison.md).

## Agreeing on a version

Datasets that pass one path and get the same version share its pin. Ranks that pass a path after `init_process_group` all get the same version, which each restart of the job resolves again.
Under torchrun, a rank that finds another version than the first rank's waits up to 10 s, in case that rank was of a failed attempt.
