# The checkpoint manager and its index

## Problem

PyTorch's checkpoint metadata lists every shard of every tensor, and one rank gathers it. For 32,768 ranks of 32 tensors, a save took that rank 204 s, and a load took every
rank 15 s and 2.2 GiB. No snapshot every 30 s can pay that. PyTorch also assumes that a plain tensor or value is equal on all ranks, and stores any one rank's. A random generator, or
a loader whose ranks are in different epochs, is then restored from another rank without an error.

## The index

| Option | Why not, or its cost |
|---|---|
| Cache PyTorch's plan | The first save and every load still cost ranks × tensors |
| Only a table for each rank | A reader at another sharding must read every table |
| A coordinate array for each mesh dimension | General, but needs one more gather, and a compressed array in the format |
| The formula `rank // stride % size`, and an explicit box otherwise (chosen) | An item's description is the same on all ranks, so it is sent and stored once. A mesh in another order costs as much as PyTorch's |

A rank's table holds the offsets, although a reader could compute those of tensors. Pickled values have no predictable length, and stored offsets keep the packing rule out of the format.

Ranks send a digest of their items, and only the lowest rank with each digest sends them. Jobs often have keys such as `dp_rank_7`, which would make every rank's list distinct. So ranks with
equal sharded tensors have a leader, and send what they share with it apart from the rest.

`python -m bench.interfaces.checkpoint_index` runs rank 0's code for 300 tensors with FSDP2's placements above tensor parallelism. Its collectives are simulated, so their network time is missing, as is
the commit. The load is at half the world size, from a real version. The worst of three runs, at a load average of 110 on 32 cores:

| Ranks | First save | Its nine collectives | Later saves | Load | Index |
|---|---|---|---|---|---|
| 32,768 | 0.11 s, 4 MiB | 1.8 MiB | 0.02 s, and 32 bytes | 0.12 s, 10 MiB | 47 KiB |
| 131,072 | 0.09 s, 10 MiB | 7.1 MiB | 0.01 s, and 32 bytes | 0.18 s, 14 MiB | 48 KiB |

An earlier run at a similar load took 0.52 s for the larger load. A plan's few arrays with one word for each rank are all that grows.

## Which items are replicas

| Option | Result |
|---|---|
| Assume it, as PyTorch does, with a marker for exceptions | An unmarked generator is silently wrong |
| Each rank stores its small items, and large ones are assumed equal | Error-feedback buffers and ZeRO's shards are large. A load at another world size must read all ranks' copies to compare them |
| Hash every replica at every save (chosen) | Exact without a declaration. It costs one read of the replicated bytes, and one all-reduce |

The all-reduce has one word for each name, not for each rank: a replica adds its hash times a weight, and the weights of a chunk's replicas add up to 0. The same vector carries
the step, errors and changes of the plan, so a save with an unchanged plan has one collective. It uses the job's process group on the caller's behalf while the caller waits, so NCCL alone suffices.
An exchange through the metadata service would have blocked training during its outage.

On a GPU the hash is a few kernels for each 32 MiB, whatever the tensors' sizes. A plain sum would not do: it ignores order, and two sign bits of 64-bit words cancel.

Equal replicas are concatenated and cut into one segment for each holder, of at least 4 MiB. Without that minimum, a reader of a replicated tensor would make 32,768 requests.

## The last save

A job learns of SIGTERM after its save, and `save` followed by `wait` must not return an older version. `wait` therefore repeats a plain snapshot as a durable save, from its staging memory.
For that, a save that cannot be a snapshot still copies the state into private memory.

A final `save(durable=True)` published the last step again at each relaunch of a finished job, until retention held only copies of it. Ignoring a repeated step in `save` would
lose a state that has changed since, so `publish_step` is a separate call, whose caller declares that the step identifies the state.

A handler can interrupt `save` and call it again, so saves run on one thread in the order of their calls. A `Future` cannot report their end: its waiter briefly holds the lock that the worker needs.

torchrun signals a rank's whole process group. Loader workers then die, and PyTorch raises their death in the rank, even during its last save. The example's workers leave the group.

## Blocked time

`python -m bench.interfaces.checkpoint_manager --divisor 4` with `OMP_NUM_THREADS=1`, on the CPU, at a load average of about 65 on 32 cores. Medians and worst of three or more, in seconds.

| | 291 tensors, 0.93 GiB | 3,456 tensors, 0.28 GiB |
|---|---|---|
| One `copy_` of each tensor into reused memory | 0.166, 0.358 | 0.051, 0.058 |
| `save`, with up to eight threads | 0.072, 0.091 | 0.063, 0.083 |
| `save` with one thread and a call for each tensor, in an earlier run with 0.189 and 0.055 for the copy | 0.190, 0.205 | 0.104, 0.108 |
| The first four saves, which allocate | 1.07, 3.76 | 0.12, 0.45 |
| Hashing the state, as replicas need | 0.030, 0.053 | 0.022, 0.023 |
| `restore` of a snapshot | 0.28, 0.50 | 0.27, 0.32 |
| safetensors' load from tmpfs, and a copy into the state | 0.36, 0.46 | 0.19, 0.23 |
| safetensors' save to tmpfs | 0.62, 0.93 | 0.29, 0.47 |

What remains for small tensors is Python's time for each, both in a save and in planning the reads.

### The first saves, and the time for each tensor

`restore` now plans a save and reserves its memory. The state of a new job lacks its optimizer's moments, so that reservation is tripled, and the first `save` that is not due repeats it with the true size.
The benchmark now calls `restore`, and pauses for 1.5 s per GiB between saves, as training does. Saves without a pause, or a first one without `restore`, still wait for their memory.
With 3,456 tensors of 0.28 GiB on a busy machine, one copy took 0.077 s (worst 0.089), the first four saves 0.039 (0.053), and later ones 0.036 (0.056). The copy was slower than above, so the ratios are not comparable.
With 6,912 tensors of 0.42 GiB these were 0.119 (0.121), 0.082 (0.105) and 0.080 (0.089), and a restore took 0.78 (0.86). With 291 tensors of 0.42 GiB they were 0.099 (0.107), 0.023 (0.033) and 0.028 (0.028), and a restore took 0.11 (0.12).
That state's durable save took 0.73 (1.43), against 0.44 (0.80) for `CheckpointWriter` and 0.56 (0.57) for `FileSystemWriter`. Which phase makes the manager's slower is not isolated.

A save also reuses each array's item and the layout of the rank's bytes. Thread CPU time for 6,912 tensors, in ms, as the least of twelve saves on a busy machine:

| Phase | Before | After |
|---|---|---|
| Describing plain tensors; DTensors | 21 to 30; 64 | 24 to 27; 37 |
| Laying out the bytes | 7 to 10 | 0.5 to 0.8 |
| Flattening the state; collecting addresses | 5 to 14; 7 to 10 | 6 to 23; 11 to 12 |

The reuse of items gained nothing measurable for plain tensors. About 6 µs for each tensor remain, in a dozen calls of PyTorch's Python interface that show that it is unchanged and has its memory.
Avoiding them needs an extension that links to PyTorch's C++ library. A restore takes 45 to 60 µs for each tensor, over half of it in planning the reads.

## Steps beside a background save

`python -m bench.interfaces.checkpoint_interference --divisor 6` saves 0.42 GiB. The background work is native and takes no GIL. Two runs at a load average of 40 to 75 could not resolve the target of 1%, since the
control without a save varied from -4% to +14%. The table has each run's median slowdown, and from the second run the time in which the training thread slept.

| Steps | Control | Snapshot | Publish |
|---|---|---|---|
| Interpreter-bound, 7 ms | +4.5%, -2.2%; 0.00% | +16.3%, +2.2%; 0.11% | +2.8%, -4.1%; 0.15% |
| Compute-bound, 130 ms | +2.1%, -0.6%; 0.02% | +0.5%, +4.3%; 1.7% | +1.9%, +2.9%; 1.4% |

The first model would show waits for the GIL, and sleeps for under 0.2%. Why the second sleeps is not isolated. It needs an idle machine.

## Wrong guesses

- A loop of `copy_` seemed enough for small tensors. With 3,456 of them a save blocked for 1.9 copies, and a full garbage collection that the save's temporary objects started added 0.27 s to some saves. Collection is now
  paused during a save, and one native call copies all tensors on several threads.
- More threads made the load of 6,912 small tensors slower: 1.1 to 1.4 s with one, 1.6 to 2.2 s with eight. Each direct read released the GIL. Pieces below 1 MiB now share one read and one native copy, which gave 0.65 to 1.05 s with eight. These
  are single runs at a load average of 70 to 100.
- `detach()` of a sparse tensor does not share its changes, so the first restore left it unchanged.
- At first any Tidepool error rejected a snapshot, including the one with which a loader refuses another corpus. Only failures of reads do so now.
- Paths seemed to describe a state completely. A model-run check restored dicts in the index's order, a `Counter` as a `dict`, the tail of a longer list, and a copy of a model in a tuple. One more item now stores the
  containers' types and orders. Pickling each container without a tensor whole would not have covered those with tensors, and would have tied a step counter to the generator beside it.
- Retention at a restore deleted the older version that a job had just returned to. A lower count now begins with the attempt's first version. A higher one applies at once, or that version's commit would delete by the old count.
- A name that only some ranks hold seemed to belong to a pipeline stage, so any rank could load it. It can also be a key of one rank's own dict. Now only another world size or sharding moves items between ranks,
  or a module or sharded tensor that shows other stages on any rank. Names that are local to a stage, such as an optimizer's indexes, are then refused: two equal stages that swap ranks would get each other's moments.

- One dict at two paths was filled twice, and `[{}] * 2` was always separated. Both were wrong for some programs. The paths are now separated exactly if their saved values differ, which a stateful object refuses.
- A dict whose keys are no strings or integers is one pickled value, so its tensors were replaced. Converting keys such as an `IntEnum` would have changed their type. The restore now copies into those tensors.
- A failed listing of the datasets only warned, so the first commit applied the old `retain_count`. The restore must succeed during an outage, so each durable save repeats the call until it has succeeded, and is discarded if it fails.
