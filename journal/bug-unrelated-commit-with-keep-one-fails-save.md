# With `--keep 1`, a commit of another key failed a first save (partly open)

- **Found by:** The model-run tester `tconflicts`.
- **Symptom:** `publish --base latest` added a text file while a process that had loaded nothing made its first save, which raised
  `ConflictError`. e71df29 saved it.
- **Cause:** Retention deleted the earlier version, so the unchanged `.metadata` looked new.
- **Fix:** The save reads that version's metadata with its first listing. A commit during staging precedes that listing, and then
  looks like [a successor's checkpoint](bug-pending-save-replaces-published-checkpoint.md). That case is open.
- **Rejected:** Listing within the call: every `async_save` would then stall training during a metadata outage.
- **Cost:** A first save without a load reads the previous metadata.
- **Test:** `test_commit_of_another_key_does_not_fail_a_pending_save` in `test_checkpoints.py`, and its variant during staging,
  which is expected to fail.
