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

**Accelerate keeps the interleaved batch sampler**, since `prepare` is in released programs. torchdata loads a state in the workers, so worker 0
sends it back through a pipe. That replaces the shared file and its locks.

**Ranks agree through the process group's store.** A collective would hang a job in which only some ranks read. The first rank's version wins by
`compare_set`. Ranks that already hold different `Version`s are refused, since a subclass cannot be rebuilt on another one.

**Objects that are not tokens are refused, not skipped.** Skipping would change a released program's samples silently, and any list of
known names is incomplete, so a listing must have one file extension. Some corpora name raw arrays `.npy`, so the magic bytes decide.
Reading every header would take a request for each of millions of objects: 32 are inspected at the start, and the others when a window within their first 128 bytes is read.

## Lightning's counters

Lightning restores its own epoch and batch counters, and decides from them whether to restore the loader. Five resumes gave wrong samples:

| Checkpoint | Lightning's behavior |
|---|---|
| Within an epoch, resumed with more ranks or a larger batch | It ends the epoch when the old count reaches the new `len(loader)` |
| After the last batch of an epoch | It does not count the next epoch's start, so later checkpoints look like an epoch's end and restore no loader |
| At the end of an epoch, with `max_steps` | It keeps the finished epoch's count, and omits most of the next epoch |
| After `max_steps` or `should_stop` interrupted an epoch | It counts the epoch as processed, and omits the rest |
| Within a step, as after an exception | It repeats the step, but the loader has moved past its batch |

| Option | Result |
|---|---|
| A longer `len` after a restore | Lightning fixes its limit before it loads the state |
| A loader without `len` | It is read one batch ahead, which breaks the state |
| A function that the user calls in `on_train_start`, and a refusal without it (1e81097) | It fixed the first row only. In the last of `max_epochs`, Lightning returns before that hook |
| The loader finds the fit loop on the call stack (7eb9915, a6a26f6) | It fixed the next three rows, with private attributes and a replaced method. Removed |
| A callback that the user adds | Not built. Every released program would have to change, and the loader cannot refuse a fit that never iterates it |
| A callback from the entry point `callbacks_factory` | Chosen. It fixes all five, and needs no change to a program |

The callback saves the epoch, batch count and positions of the last trained batch. `on_load_checkpoint` rewrites the checkpoint's counters from them, and
`on_train_start` restores the loaders. Only then is the new `len` known, so it moves the batch count through `trainer.fit_loop`. No name that it uses
starts with an underscore, but Lightning does not document the keys of `checkpoint["loops"]` or the members of `fit_loop`. The tests ran with 2.5.6 and 2.6.6.

The entry point has a cost: every `Trainer` in the environment imports `tidepool` and logs a line. The callback therefore lives outside `tidepool.torch`, whose import
refuses an older PyTorch. If a program removes it, the loader refuses the resume, which it recognizes by a `set_epoch` between `iter` and the first batch.

A randomized test chains five runs with random hooks, stop points, limits, validation intervals and layouts, and compares them with an independent model. One of the first
700 seeds failed: after a change of the layout, the count can be 0 within an epoch, which I had taken to mean an epoch's start.

Commit 3cccc37 saved no such point, so it is inferred. 443 checkpoints that its loader wrote between steps, also in resumed runs, all resumed exactly.
One from within a step continues after that step's batch, as it did before, since the earlier position was not saved.

## Verification

tests/python/loader_states has states and a Lightning checkpoint that commit 3cccc37 wrote, with the batches that it read afterwards.

31 small programs also ran on the `tidepool.torch` of that commit and on this one, with states of a 150 MiB dataset among them.
They gave the same samples or the error that names the upgrade step, except:

| Program | Result |
|---|---|
| `ChainDataset` | An assertion of PyTorch, because the datasets had become map-style. By the code, a subclass whose `__iter__` is a generator got `None` as each sample. Datasets are an `IterableDataset` again, whose `__iter__` raises |
| A new shuffled run | The block order, as intended. A run that resumes by skipping batches has no state to show its order, and needs `shuffle="full"` |
| Two live loaders of one dataset, used in turn | Each continues from its own position, where they shared one. It cannot be told from an evaluation pass, which must not move the training position |

Two of these results were later fixed: [the checkpoint within a step](../bugs/checkpoint-without-resume-point-omits-batch.md) and
[the two loaders](../bugs/two-loaders-repeat-samples.md).

## Copies, Fabric and Accelerate in full

With `drop_last=False` in the dataset, ranks may have different batch counts, and then need not be at the same step. After the last step
that all share, `state_dict` therefore raises `ConflictError` except between passes, until a state is loaded. A Lightning `Trainer` cannot save after that step.

Each loader has its own position, and starts where the previous loader of its dataset stopped. The dataset's
`state_dict`, `load_state_dict` and `set_epoch` act on its loaders. A loader whose epoch another one has continued raises
`ConflictError` until it loads a state, so give an evaluation a dataset of its own, such as `copy.copy(dataset)`.
Ranks do not compare the positions of copies, so one rank alone may read one. A copy starts at the position of its original,
except that a `Trainer`'s evaluation and a Fabric pass under `torch.no_grad()` start at the beginning of an epoch.
Within an epoch, another Fabric pass raises `ConflictError` unless the state was loaded after copying.

Each pass starts a new epoch, also on a new loader of the dataset, except that a loaded state or the loader's
`set_epoch` defines the next pass. If your loop ends passes by a step count, call `set_epoch` on the original loader before each. A state does not show whether such a pass was over, so
a resume may otherwise raise `ConflictError`. A temporary wrapper that delivers only one batch consumes nothing: the next pass of
another wrapper starts with that batch.

Accelerate reads a prepared loader ahead, so each of its passes starts a new epoch.

| Resume | Limits |
|---|---|
| Pass the loader to `register_for_checkpointing` instead of `prepare`, and skip no batches | Any world size and batch size |
| `set_epoch` and `skip_first_batches`, as Hugging Face's `Trainer` does | The same sizes. Several processes need a prepared loader. It counts the batches of one process, and with `dispatch_batches=True` cannot skip a whole epoch: resume at the next one |
| `use_stateful_dataloader=True` | The same sizes. The state takes precedence over `set_epoch`, which then selects only later epochs |

`save_state` stores the state of any one rank, so **a stateful pass whose ranks would have different states raises `InvalidArgumentError`** when it starts.
That applies on several processes, also to validation loaders: with `dispatch_batches=True`, and with `even_batches=False` if the batch counts differ in a whole epoch or
in the rest of the current one. Do not load a state that an earlier release saved with `dispatch_batches=True` into any other loader, which would omit samples.
