# Checkpoints in PyTorch's layout

## Problem

The first layout stored raw elements and took their dtype from the save plan. PyTorch's tools could not
open it, and it broke PyTorch's contracts: a planner that casts fp16 to bf16 loaded 1.5 as 1.9375, a
wrapper subclass has no raw elements, and the reader resolved up to 256 tensors before its first commit,
so a planner with one buffer received the wrong tensor.

## Options

| Option | Result |
|---|---|
| Subclass `FileSystemReader` | Rejected from its source: it reads one whole archive at a time, and copies it twice |
| Parse each archive's header before the slice | Not built. It would also slice foreign checkpoints, but adds a dependent read and an unpickling for each item |
| Record the offset, dtype and shape of the elements in `.metadata` | Chosen. PyTorch ignores the attribute, the reads are the same as before, and the first layout becomes the case of offset 0 |
| Subclass `FileSystemWriter` | Rejected from its source: it keeps the CPU copy of every tensor until the file ends, and does not reveal where the elements start |

The writer calls `torch.save` and finds the elements by their address among the writes. If a later PyTorch
writes them differently, nothing matches, the archive is stored whole without the attribute, and
`test_slice_reads_only_its_own_bytes` fails. Reads directly into the target need the default planner's
tensor hooks; any other planner sees strictly alternating `resolve_tensor` and `commit_tensor` calls.

The differential test found one more fault, in PyTorch's `DefaultStager`: it drops the conjugate flag of a
view, so `async_save` stored the wrong sign. See [staging](checkpoint-staging.md).

## Overlapping saves

The writer kept one draft handle, so two saves committed the same draft. A handle for each save stops the
loss, but a slow older save could still commit last and become `latest`, and retention would then delete
the newer one. PyTorch tells a writer neither the order of the calls nor that a save failed, so a lock
from the first hook to `finish` could stay locked. The threads of `async_save` have both facts: a save
joins those that started before it.

## Cost

Three alternating runs on a busy machine; each load figure is the median of seven cached loads.

| Time in ms | Commit 059ee5d | PyTorch's layout |
|---|---|---|
| Load 604 MB in 72 tensors | 101, 142, 124 | 111, 114, 133 |
| Save them | 1,515, 1,460, 1,471 | 1,269, 1,601, 1,612 |
| Load 3,000 tensors of 4 KiB | 287, 429, 364 | 357, 437, 454 |
| Save them | 715, 664, 676 | 828, 1,307, 1,116 |

The first version loaded the large tensors about 20% slower than before, and saved the small ones in 1.6 to
2.1 s. Aligning each item to 64 bytes and a 1 MiB write buffer were added together, and gave the table above.
