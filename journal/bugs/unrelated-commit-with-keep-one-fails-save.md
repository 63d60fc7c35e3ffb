# With `--keep 1`, a commit of another key failed a first save

- **Found by:** A model-run tester.
- **Symptom:** `publish --base latest` added a text file while a process that had loaded nothing made its first save, which raised
  `ConflictError`. e71df29 saved it.
- **Cause:** Retention deleted the earlier version, so the unchanged `.metadata` looked new.
- **Fix:** The save reads that version's metadata with its first listing. That listing starts at the call, on a thread, and a process
  that knows no checkpoint of the dataset waits up to 1 s for it before it stages.
- **Open:** A commit between the call and the answer, which takes milliseconds unless the metadata nodes are unreachable. The only
  visible version then follows the call, and the versions that would show whether its `.metadata` is
  [a successor's](pending-save-replaces-published-checkpoint.md) are deleted. The save is refused, and the next one succeeds.
- **Rejected:** Listing after the staging, which left the whole staging open. Waiting without a timeout or in every call, which
  would stall training during a metadata outage.
- **Cost:** A first save without a load reads the previous metadata within its call. A listing that fails on the thread is repeated
  once, so a save fails after up to twice `metadata_timeout`.
- **Test:** `test_commit_of_another_key_does_not_fail_a_pending_save`, `test_commit_of_another_key_does_not_fail_a_first_save` and
  `test_async_save_returns_while_its_first_request_is_pending` in `test_checkpoints.py`. The second is expected to fail for `first_request`.

**Closed** by [the baseline listing](../design/checkpoint-conflicts.md): a version in a timely answer is known, whenever it was committed.
