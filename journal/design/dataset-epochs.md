# Epochs, ranks and positions under other loaders

## Problem

The datasets were exact only under our own loader, driven to `StopIteration`. With 96 samples:

| Use | Result | Cause |
|---|---|---|
| `len(loader)` batches an epoch, as in Lightning | 96, 0, 96, 0 samples | The epoch advanced only on `StopIteration` |
| Dataset built before `init_process_group` | All 96 on both ranks | The rank was read in the constructor |
| `Accelerator.prepare` | 48 distinct samples | Accelerate reads an iterable dataset on rank 0 alone, or splits it again |
| `StatefulDataLoader` with workers | An error | It calls `state_dict` in the workers, where it raised |

Reading the loaders' sources showed a fifth fault. Workers of other loaders took every n-th *sample*, so each
had a partial last batch: 100 samples in batches of 8 on two workers are 14 batches, `len(loader)` is 13, and
Lightning drops the last one.

## Options

These were judged from the sources of torch 2.13, torchdata 0.11, Lightning 2.6 and Accelerate 1.13. Only the
last was built.

| Option | Why it lost |
|---|---|
| Map-style datasets and a public sampler | The cleanest, but `torch.utils.data.DataLoader(dataset)` is documented to split by rank and shuffle. It would silently give every rank all samples |
| A map-style dataset of one rank's samples | Lightning and Accelerate both split it again |
| A loader that is no `torch` loader, so that `prepare` ignores it | Loses device placement and the gradient synchronization at an epoch's end |
| Yield all ranks' samples when Accelerate dispatches | Rank 0 would read for the whole job |
| Iterable datasets; our loader is map-style to frameworks | Chosen |

## Design

- `Schedule` is a pure function from a start position to a rank's batches. `Progress` is the only mutable part.
  The order and the saved state did not change.
- Our loader sends each worker a self-contained request, so its workers have no position. Its `batch_sampler`
  lists the batches of all ranks in turn, which is what Accelerate expects to divide. Each batch is a list of
  `batch_size` placeholders, because Accelerate pads a shorter one with duplicates. This costs each rank
  `world_size` small objects a step, under Accelerate only.
- A state after the last batch stays `(epoch, sample_count)`, and the *next pass* moves on. Saving
  `(epoch + 1, 0)` looks simpler, but a loop that restores its own epoch counter and calls `set_epoch` would
  then train on the whole epoch twice.
- Workers of other loaders move to the next epoch when a pass *starts*. Moving at its end depends on how far
  they have prefetched, so ranks that stop early could disagree. The first worker of a pass records the start in
  a shared file, and the others find it by the pass's base seed.
- The batch size, Accelerate's presence and Lightning's epoch are read from the call stack. No interface gives
  them to an iterable dataset, and without them the fifth fault and the Accelerate fault are silent. This depends
  on two private attributes of PyTorch's iterator and on module names, so the tests use the real libraries.
- Accelerate's epoch counter restarts at 0 in a new process and in `skip_first_batches`, so it is only a lower bound.

Not exact, and therefore refused: `split_batches`, padded batches, preparing another loader on several ranks, and
Lightning resuming a loader without state or a `StatefulDataLoader` at an epoch's end. For the last, the restored
workers could move on together, but Lightning sometimes discards that iterator, which would then skip an epoch's order.

## Wrong guesses

- `Accelerator.prepare` was assumed to read nothing. With `use_stateful_dataloader` and workers it starts a pass
  to take the initial state. A state saved before the first step then resumed in epoch 1, which the test that
  resumes from every step found. The state now always names the start of its pass.
- conda's Python has no `os.memfd_create`. The shared file is an unlinked one in `/dev/shm`.

## Cost of a sample

Token windows are now located with NumPy, and announced, read and decoded 32 at a time. CPU time of the calling
thread in µs a sample: 16,384 shuffled windows of 2,048 `uint16` tokens in the host's memory, no workers, median
(worst) of five alternating runs on a busy machine. Each column is one process.
`python -m bench.interfaces.token_windows` runs these loops.

| Loop | Before | After |
|---|---|---|
| `read_many` of 32 ready ranges | 7.4 (8.3) | 6.5 (8.0) |
| The same with `prefetch` | 8.9 (10.1) | 8.2 (8.9) |
| Dataset, `prefetch_count=0` | 15.9 (22.6) | 10.6 (12.2) |
| Dataset | 23.4 (33.7) | 13.0 (16.3) |
| `DataLoader`, batches of 32 | 35.7 (39.7) | 18.7 (21.6) |

Batched reading and decoding cut the cost above `read_many` from 8.5 to 4.1 µs, which includes the shuffle and the
conversion to int64. Batched announcements cut their cost from 7.5 to 2.4 µs. The price is that windows are no longer
copied into the process in the background, only into the host's cache. Shards and custom formats still use `stream`,
since a 64 MB copy is worth overlapping.
