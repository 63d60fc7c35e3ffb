# Under a `Trainer`, the position is a function of its steps

This continues [loader-position.md](loader-position.md).

## Problem

Every iterator moved its loader's position, so an example batch in a Lightning hook was omitted from training. Each fix identified the reader:
a search of the call stack for three private Lightning functions, snapshots that undid a hook's pass, a record of other threads' passes, a rewind for the tuner.
At 1f1213b, five known issues with ten expected failures remained. A wrapper's prefetch thread and a hook's thread have the same stack, so no further search could end them.

## Options

| Option | Result |
|---|---|
| More inspection of the caller | It cannot separate those two threads |
| Refuse a second iterator | It stops the common `next(iter(loader))` for an example, and must still identify the trainer's |
| A plain stateful loader, as in torchdata | Lightning's counters break five kinds of resume, and any iterator moves the state |
| The callback moves the position, and iterators move nothing | Chosen. All ten pass, and no search for hooks remains |

A `Trainer` starts from a *declared* position, which only `load_state_dict`, `set_epoch` and trained steps change. So reads before the callback
sees the loader need no undoing either. The callback cannot see which batch a step has received. It therefore requires that a pass which
started exactly where the trainer's did has reached the position, and that nothing else has moved the position since the previous step.

## What the first version got wrong

A prototype advanced by one batch in `on_train_batch_start`, and passed all but 8 of the existing tests. These faults came from reading it
beside Lightning's loops. Each now has a test in `test_trainer_position.py`, `test_lightning_loader_states.py` or `test_rank_agreement.py`, except the cycled loader.

| Case | Fault | Change |
|---|---|---|
| `training_step(dataloader_iter)` | The hook precedes the fetch, and a step may fetch several batches | `BatchCounter` reads the loop's private fetcher |
| `collate_fn` returns `None` | Lightning skips that hook | The end of the step counts too |
| A state is loaded within an epoch, or a wrapper reads before the restore | Any pass that covered the position was accepted | The exact start is required |
| A state rewinds the same loader between epochs | It was ignored as outdated | Only a reloaded loader's state can be outdated |
| Validation, a cycled loader, a resume from another loader's checkpoint | Their orders changed | The trainer's epoch and the saved offset select them, as before |
| One rank reads examples | Its start was compared with the others' resume | Passes during a run are not compared, and trainers compare only with trainers |

## Comparison with 1f1213b

182 programs ran for four epochs on both versions: plain, wrapped, mixed and combined loaders, with short epochs, reloads and initial positions.
Both versions also resumed four checkpoints of each that 1f1213b had written. That gave 910 sequences of training and validation batches.

48 differed at first. 36 were my mistake: I let any state that the program had loaded override a reloaded loader's checkpoint, so a program that loads
a fixed initial state repeated an epoch. It now must equal the checkpoint's. The other 12 are one case: `max_size_cycle` with a first epoch that a loaded
state has shortened. Lightning then fetches a batch of the cycled loader and discards it. 1f1213b omitted that batch. Now it is not counted, and the next epoch starts a whole pass.

## Changes, and where an error is possible

| Program | Outcome |
|---|---|
| Finishes an epoch in a plain loop, then calls `fit` | Refused until it declares a position, since that loop may have trained. Not if the program has a hook that precedes the callback's `setup`, such as a data module's, whose pass for statistics looks the same |
| Loads its checkpoint's state into every reloaded loader, with short epochs | The first epoch equals that of a program that continues one pass, and repeats nothing. The next reload shows the difference, and is refused |
| Repeats `next(iter(loader))` in steps, or cycles a trainer's loader | No error. A hook that logs a fixed example within each step makes the same calls. PyTorch's loader with a `DistributedSampler` also repeats the batch |
| Starts several passes in hooks before `on_train_start` | No error. They continue each other, as in a plain loop, because the callback does not know the loaders yet |
| Passes a trained loader to a new `Trainer` | It continues after the last step, unless training has not left its first epoch: see below |
| A wrapper reads in `__iter__` | Refused at the first step. Lightning calls `iter` once only to check the loader, so those batches were omitted |

## A step is not one fetch

An independent test found nine regressions against 1f1213b, seven of them silent. Most had one cause: the callback assumed that each step takes one
new batch from each loader, and the loader guessed the rest from the order of calls. The callback now reads and restores Lightning's own iterators.
`test_trainer_iterators.py` has these cases.

| Case | Fault | Change |
|---|---|---|
| A resume after a loader's last batch | The loader took the iterator that preceded the resume for the trainer's. A generator calls `iter` later, and delivered an extra batch | The callback empties Lightning's iterator. No iterator is identified |
| `max_size_cycle` ends below its batch count | Lightning does not save which loaders have ended, so a resume cycled on | A loader has been cycled if the epoch has more steps than its position has batches |
| Another loader has no length | Lightning cycles during its prefetch, before the step is counted, so the last batch was repeated | A new pass skips the fetched, uncounted batches. That also lets `dataloader_iter` cycle within a step |
| The same in a validation | The prefetch precedes the first hook, which selects the epoch | Only Tidepool's items of the prefetched batch are read again. Restarting the fetcher would lose an item of a stream |
| A wrapper omits a batch | The position lagged, and the next epoch was that one batch | Refused when the pass ends. The remedy is to yield `None` |
| An unrecognized wrapper trains on the validation loader | No step moved the position | Refused when its pass starts in the epoch's first fetch |

An omission cannot be refused earlier. A wrapper that omits the first batch and one that prefetches one batch make the same calls until the pass ends.
1f1213b resumed the first exactly, and the second from only 2 of 8 checkpoints. Now it is the reverse, so a checkpoint before the refusal repeats a batch; that keeps an expected failure.

The other faults were wrong readings of the second rule.

- Counting every trained step made a real run omit the batch of its `fast_dev_run`, and gave each trial of a sweep other data. A new `Trainer` again restarts
  a first epoch, as PyTorch's loader does. Refusing would have stopped that common program.
- `set_epoch` before a `fit`, on `sampler` or `batch_sampler`, or after a validation was ignored. On `sampler`, only the running trainer's own epoch number still is.
- A data module that restores its loader once looked like a program that passes its state to each reloaded loader. The checkpoint now records what the latest
  reload did. Before the first reload the two make the same calls. Continuing the state repeats nothing for either, so that case continued, until [the resume ran the reload](#a-resume-runs-the-reload).

A random search then ran 123 new configurations on both versions, and resumed 732 checkpoints. Seven configurations had an inexact resume. One was that data module.
Six call `set_epoch` in `on_train_epoch_end`, which follows the recorded point and does not run again. 1f1213b has that fault too.

Under DDP with unequal batch counts, a save at an epoch's end gives a Gloo timeout, also at 1f1213b: rank 0 waits in the backward pass of its extra step, which the other rank never runs.

A second test found two more faults with `dataloader_iter`. `test_trainer_fetching_steps.py` has both.

| Case | Fault | Change |
|---|---|---|
| The iterator's `StopIteration` ends a step | No `on_train_batch_end` follows, so a wrapper repeated that step's batches, and was then refused | The epoch's end counts them, and records the last batch unless gradients are pending |
| A resume within an epoch | Lightning restores its fetcher's count from the steps, so combined loaders delivered extra batches | The point has the difference, which the resume adds |

## A declaration between two epochs

The point is recorded at the last batch, and `ModelCheckpoint` saves after the module's `on_train_epoch_end`. So even a default checkpoint lacked that hook's
`set_epoch` or `load_state_dict`. A save now adds the pending declaration, and a resume applies it before it selects the epoch. Uninterrupted runs are unchanged.
Of 144 programs (6 calls, 4 kinds of reload, 3 loaders, 2 epoch lengths), 76 had an inexact resume, and none that was exact has become inexact.
Two cases remained. The first has an expected failure in `test_trainer_epoch_hooks.py`, and the next section fixes the second. A call in `on_train_epoch_start` avoids both.

| Checkpoint | Why it had no fix |
|---|---|
| Saved before the call, as in the last batch | Programs with and without the call save the same file, and Lightning does not run the hook on a resume. In the control, PyTorch's sampler also gets another order |
| Saved directly before the first reload (50 of the 144) | Only a loader of the same dataset inherits a declaration, and a program that creates a new dataset has made the same calls so far. The resume ignores it, as before. Later checkpoints record what the latest reload kept |

A refusal would follow the first kind of checkpoint, and stop correct programs that never resume from one. Passing declarations to a new dataset's loader would
end the second case, but change the order of uninterrupted runs. My first version took every reloaded loader for a new object, and refused a rewind of a reused one as outdated.

The tests of these rules ran with Lightning 2.5.6 and 2.6.6.

## A resume runs the reload

Three resumes with short epochs and a new dataset for each reload had another order. All had one cause: Lightning calls `train_dataloader` once on a resume,
and the callback made that loader both the checkpoint's and its successor, so it had to predict what a reload would have passed on.

| Case | Wrong prediction |
|---|---|
| A reload interval of 2 and `set_epoch` in `on_train_epoch_end`, resumed between two reloads | Lightning does not save the epoch of its last reload, and counted the interval from the resumed one |
| The same, resumed directly before a reload | The loader kept the epoch offset, while a new dataset's loader inherits only the cursor |
| Each loader loads its predecessor's state, resumed directly before a reload | The new process has no predecessor, so the program loaded nothing, and the loader started the next epoch |

Now the resume's loader stands for the checkpoint's. The point has the epoch of the last reload, and the resume gives it back to Lightning. If a reload is due,
Lightning runs it, and the epoch begins through the code of an uninterrupted run. That also fixed two cases that had seemed impossible, a declaration and a
restoring data module before the first reload, and one that was unknown: a `set_epoch` in `train_dataloader` that does not advance by one in each epoch.

The price is a second call of `train_dataloader`, which advances a program that counts its calls. So the reload is omitted where its result is known, as with
whole epochs and no declaration, and at a first reload if a loader already has other data. A loader with other data between two reloads restarts the schedule, as before.

| Option | Why it lost |
|---|---|
| Set the last reload to a multiple of the interval (3a58066, reverted) | It broke a second `fit`, which reloads at other epochs |
| Reset the offset of a new dataset's loader (the same commit) | It broke `set_epoch` in `train_dataloader` |
| Repeat what the latest reload did. Not built | It predicts nothing before the first reload, and the wrong result for a program that varies |
| Run the reload whenever the program continues states | 50 exact resumes became inexact, all of programs that count calls |

A model-run matrix compared uninterrupted and resumed orders before and after the change, with Lightning 2.6. Its 540 programs combined intervals of 0 to 3;
a reused loader, a reused dataset or neither; 19 patterns of `set_epoch`, `load_state_dict` and seeds; short and whole epochs; a second `fit`; wrappers and second loaders.
Of 6,868 resumes, from within epochs and from their starts and ends, 4,976 were exact before and 6,133 are now. None became inexact or refused, and no uninterrupted run changed.
The same 206 raise an error, and 529 still have another order. `test_trainer_reloads.py` keeps a part of the matrix.

| Resumes | Program | Why it remains |
|--:|---|---|
| 362 | A call count selects the data or the epoch | Lightning's own call on the resume advances the count |
| 80 | The checkpoint is from a first `fit`, and the reference has a second one | The second `fit` creates a loader. A run with one `fit` saves the same position, and the resume equals that run |
| 32 | Before the first reload, one of several loaders gets other data, and another has a declaration or continues its state | A program that counts calls has made the same calls, and a second call would omit its next data. Expected failure |
| 30 | The seed is `current_epoch`, and the resume is at no reload | Lightning calls `train_dataloader` in another epoch. A refusal would also stop a deliberate resume on other data. Fixed afterwards, see below |
| 25 | The checkpoint precedes a declaration in `on_train_epoch_end` | See the previous section |

The matrix has no program that counts calls and keeps the order, such as one that changes only a transform. A second call advances its count too.

The 30 were fixed by showing the resume's call the epoch of the latest reload (`repeat_latest_reload`). The first version did so whenever no reload was due, and broke
a resume from the last epoch of a finished `fit`, which must equal a second `fit`. The point therefore has `max_epochs`. Without a reload interval the call keeps
the resumed epoch, because staged training selects its next data that way. The 32 have no such fix: the same trick at a due reload needs a second call in every resume,
which is the last row of the options above.

## The rules in full

1. **Only steps move the position.** From the start of training or of an evaluation until the run ends, the callback advances each loader
   by the batches that the steps receive. Every iterator starts there and moves nothing. A hook, step or thread may thus read
   any batches, and `next(iter(loader))` repeats one until the next step. To read successive batches or whole epochs, use a loader of a `copy.copy` of the dataset.
2. **A `Trainer` starts at the declared position:** the latest `load_state_dict`, `set_epoch` or trained step. Other reads, such as
   examples, evaluations and a tuner's steps, do not count. Nor does a trial such as `fast_dev_run`: a new `Trainer` restarts an unwrapped loader
   that the previous one trained on only within its first epoch. Before a `fit`, `set_epoch` restarts a trained epoch, and `load_state_dict(loader.state_dict())` continues it.
   If a loop outside a `Trainer` has finished the declared epoch, it may have trained, so a `fit` without a checkpoint raises `ConflictError` until you declare a position.
   That check is omitted if a data module, `prepare_data`, `configure_callbacks` or a callback's `setup` may have made the pass.
   A loaded state overrides Lightning's epoch counter, unless it is in a reloaded loader and training has passed it.
3. **A step must receive the batch at the position,** or it raises `ConflictError`. So load states and select epochs before an epoch's first batch.
   Prefer `on_train_epoch_start`. A resume does not repeat `on_train_epoch_end`, so a call there counts only in a later save, such as `ModelCheckpoint`'s at the epoch's end.
   A wrapper must forward `__len__`, `state_dict` and `load_state_dict`, read nothing until its first batch is requested, and yield one item for each batch.
   To skip a batch, yield `None`. An omitted batch looks like a prefetch, so it raises only when the pass ends, and an earlier checkpoint may repeat a batch.

A resume, or another `fit` of the same `Trainer` on the same data, continues an epoch that `max_steps` or `max_time` interrupted, so `on_train_epoch_end` runs again for it.
A reloaded loader follows the one that it replaces, so load no checkpoint's state into it. A resume keeps the schedule of reloads. It calls `train_dataloader` to recreate
the checkpoint's loader, with the `current_epoch` of the latest reload unless that `fit` had ended, and may call it again for a reload that is due. So select the data by `current_epoch`, not by a call count.
In a reloaded mixture, each name with unchanged content and seed continues, and the others start anew.
Several training loaders share one batch count, so a change of either size within an epoch raises `ConflictError`.

A checkpoint has no gradients, so batches that were only accumulated are read again, from the epoch's latest step of any optimizer. With manual optimization,
step in each epoch's last batch (`trainer.is_last_batch`). Until the first `step` of a `fit`, any change of a parameter counts as a step, also by `clamp_`.
