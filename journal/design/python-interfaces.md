# Python, fsspec and PyTorch interfaces

These choices follow from correctness, so the alternatives were not timed.

## Resuming at another world size

A position for each rank or worker cannot be mapped to another world size. An epoch is therefore one
global order that ranks consume in turn, and the state is the length of the consumed prefix. The
order is a Feistel permutation, since an index array for 4e10 windows would take 320 GB.

Workers read ahead in other processes, so a dataset cannot know what training has consumed. With
PyTorch's own loader it would report position 0 and a restart would silently repeat data. Workers
set a shared flag instead, `state_dict()` raises, and `tidepool.torch.DataLoader` counts batches.
[Other loaders](dataset-epochs.md) later needed more than that.

## Checkpoint format

A writable fsspec file system would let PyTorch's `FsspecWriter` run unchanged. But ranks would have
to join a draft knowing only its path, so a restarted job could mix two attempts. Its items are also
`torch.save` archives, which are read whole and copied. Our writer passes the attempt through the
save plan and stores raw elements, which load directly into the tensor. That layout was later
[replaced by PyTorch's own](checkpoint-layout.md).

## fsspec

- Instances are not cached. A cached one would either hold its first `latest` and its pins until the
  process exits, or resolve `latest` for each call and mix versions.
- `TidepoolError` is not an `OSError`. fsspec's `isdir` and `walk` swallow any `OSError`, which would
  turn an outage into a shorter listing.

## Bundled libraries

Bundled libraries get a hash in their soname. A Python process has usually loaded some `libssl.so.3`
or `libstdc++.so.6` already, and the loader would use that copy even if it is older.

## Failures that users of similar systems report

| Report | Test in tests/python |
|---|---|
| Forked loader workers hang | `test_fork_during_reads_disturbs_neither_process` |
| A dataset holds a client that cannot be pickled | `test_persistent_workers_keep_the_order_across_epochs` |
| Shared memory outlives a killed job | `test_killed_process_leaves_no_pin_or_shared_memory` |
| A cached size yields invalid content after an overwrite | `test_size_and_content_stay_consistent_after_overwrite` |
| Slashes in keys are refused or rewritten | `test_keys_are_opaque` |
| A checkpoint is reported saved before it is durable | `test_leaving_a_draft_waits_for_durability` |
| Reading hundreds of files at once exhausts memory | `test_hundreds_of_files_are_read_at_once`, which checks the bytes with a cache smaller than the files, but not resident memory |
