# Immutable samples, and a position for each loader

This replaces the design of [dataset-epochs.md](dataset-epochs.md).

## Problem

The iterable dataset held the position, and read its caller from the call stack.

| Use | Result |
|---|---|
| Lightning resumes mid-epoch with more ranks or a larger batch | 32 of the remaining 56 samples |
| Lightning validates after its sanity check | The check's batches are missing |
| Accelerate, with the dataset behind a prefetch thread, whose stack shows no Accelerate | Half of the samples |
| Lightning's tensor parallelism | The ranks of one replica get different batches |
| Ranks open `@latest` around a publish | 232 duplicates |
| `index.json` or a `.npy` header among the objects | They become tokens |

## Decisions

**The map-style samples are `dataset.get_samples()`, not the dataset.** `torch.utils.data.DataLoader(dataset)` used to shuffle and split by
rank. A map-style dataset cannot tell that call from a legitimate one, so it would silently give every rank all
samples in order. The dataset therefore raises there, and keeps only the options and a reference to its loaders' positions.

**A loader copies its position from the dataset when it first moves.** Copying at construction repeats samples if two
loaders are created first and used in turn. Copying at first use loses samples if another loader takes a look in between. The
second is what released programs got, so it stays, and its ambiguous mid-epoch case is refused. `dataset.state_dict()` is refused
while live loaders disagree. Garbage collection thus decides only between an error and the released result.

**Lightning supplies the rank.** Our sampler used to be a `DistributedSampler`, which turned off Lightning's own. Now Lightning wraps it and
rebuilds the loader, and the wrapper's `rank` and `num_replicas` are the data-parallel ones. The rebuilt loader must share the
original's position, and inside a hook Lightning passes on no object of ours except the batch size, so that is an `int` subclass with a reference.

**Lightning's batch count needs an adapter.** It ends an epoch when its restored count reaches `len(loader)`. The first idea was a longer
`len` after a restore, but Lightning fixes its limit before it loads the state. A loader without `len` is read one batch ahead, which breaks the
state. So `align_lightning_progress` rewrites the count, and the state holds the count so that its absence is
refused. A test that resumed from every step found a second case: after an epoch's last batch, a count below the new
`len` is carried into the next epoch. An older state has no count, so there the error comes only when Lightning starts the next epoch.

**Accelerate keeps the interleaved batch sampler**, since `prepare` is in released programs. torchdata loads a state in the workers, so worker 0
sends it back through a pipe. That replaces the shared file and its locks.

**Ranks agree through the process group's store.** A collective would hang a job in which only some ranks read. The first rank's version wins by
`compare_set`. Ranks that already hold different `Version`s are refused, since a subclass cannot be rebuilt on another one.

**Objects that are not tokens are refused, not skipped.** Skipping would change a released program's samples silently, and any list of
known names is incomplete, so a listing must have one file extension. Some corpora name raw arrays `.npy`, so the magic bytes decide.
Reading every header would take a request for each of millions of objects: 32 are inspected at the start, and the others when a window within their first 128 bytes is read.

**An epoch that Lightning stops early is continued, not refused.** Lightning counts an epoch that `max_steps` or `max_time` interrupts as processed, so a resume
silently omitted its remaining batches; the loader now restores its state and decrements that counter in `_FitLoop.setup_data`. A correction
in `set_epoch` alone came too late for the last of `max_epochs`, and `estimated_stepping_batches` sets up the loader before the restore, so there it is deferred to the next `setup_data`.

## Verification

tests/python/loader_states has states and a Lightning checkpoint that commit 3cccc37 wrote, with the batches that it read afterwards.

31 small programs also ran on the `tidepool.torch` of that commit and on this one, with states of a 150 MiB dataset among them.
They gave the same samples or the error that names the upgrade step, except:

| Program | Result |
|---|---|
| `ChainDataset` | An assertion of PyTorch, because the datasets had become map-style. By the code, a subclass whose `__iter__` is a generator got `None` as each sample. Datasets are an `IterableDataset` again, whose `__iter__` raises |
| A new shuffled run | The block order, as intended. A run that resumes by skipping batches has no state to show its order, and needs `shuffle="full"` |
| Two live loaders of one dataset, used in turn | Each continues from its own position, where they shared one. It cannot be told from an evaluation pass, which must not move the training position |
