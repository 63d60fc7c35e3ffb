# What a failed or interrupted save leaves behind

Model-run testers found these in training jobs with faults.

## An open draft kept the source full

A source had space for 2.5 checkpoints, and was full during one save. Its draft stayed open for `draft_timeout`, 24 h, so `gc` freed
nothing, and each later save failed and added a draft. No command showed them.

| Option | Result |
|---|---|
| One default draft name, whose reuse fences the earlier attempt | Rejected. Jobs name their drafts by step |
| The coordinator aborts after the failed collective | Rejected. PyTorch calls no writer method then, so it needs another wrapper |
| Every rank sends its error to `finish` | Rejected. All failures would appear as rank 0's |
| **The failing rank aborts** | Chosen. The other ranks then get `ConflictError`, which would make a retryable failure look final. They pass it to `finish`, which runs only if no rank has failed |
| Each save first aborts the earlier open checkpoint drafts | Built for killed ranks, and removed: it lost a checkpoint (below) |
| Abort a draft without recent uploads | Rejected. A slow writer and a dead one look the same |
| **After its commit, a save aborts the drafts of other saves that began before it** | Chosen. They expect the `.metadata` that it has replaced, so none can commit |

I assumed that the conflict check before the abort kept an outdated job from aborting anything. A model-run tester showed that it does not until the
successor has committed once: the outdated job aborted the successor's first save, became `latest`, and every later save of the successor conflicted.
It also aborted a running `publish --checkpoint`, which expects nothing and can always commit.

A draft's record does not show that it is a save's, so an unnamed save generates a recognizable name. A named one is fenced when the restarted job reuses
the name. The cost is that a source which killed ranks have filled needs `tidepool draft abort`, since no save can commit there. Blobs that
other ranks upload after an abort may need `tidepool gc`.

## A save conflicted with its own delayed commit

The source paused after a commit had its number. The next draft began on the earlier `latest`, and conflicted when that commit became
visible. The next save now repeats the unconfirmed commit first, which is idempotent and returns once it is visible. Completing
pending commits in every `BeginDraft` was rejected: each publish would wait for another writer's records.

## A signal handler's save deadlocked

A save joined the threads of earlier ones. Such a thread exits only after a callback that `async_save` adds once it has submitted
the save, and the handler had interrupted that. A save now waits for an event that the earlier one sets at its end. Waiting for the
future was rejected: it is not yet returned, and the interrupted code can hold its lock.

## Two costs that grew with the wrong quantity

- Staging copied whole storages, so an 8 MiB view of a 512 MiB buffer cost 512 MiB. It now copies the view's span, or its elements if
  the span has gaps: the peak grows by 24 MiB, and by 9 MiB with `FileSystemWriter`. Equal spans share a copy; overlapping ones do not.
- 1,100 datasets of one path held 1,100 pins, each with a descriptor. They now share one `Version`. Each still resolves the path, so
  `latest` is never stale. As many different versions still need as many descriptors.

**Tests.** test_checkpoint_drafts.py, test_shared_versions.py, and in test_checkpoints.py the scenario `failed_write`,
`test_signal_handler_saves_while_async_save_starts_its_thread` and `test_staging_copies_only_the_elements_of_a_view`.

## How a draft ends

A failed save aborts its draft, so that collection frees its bytes. The draft of killed ranks ends
after `draft_timeout`, when a save reuses its `draft` name, or, if it had no name, when another save commits. A source therefore needs space for one more
checkpoint; `tidepool draft abort` and `tidepool gc` free it earlier. A commit that ends with a retryable error may still take effect, and the next save waits for its outcome.
