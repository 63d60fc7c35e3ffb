# Tasks in one transaction lost an update

- **Found by** a model-run tester.
- **Symptom.** Two tasks read and wrote a counter through `asyncio.to_thread`, and both succeeded.
- **Cause.** A draft accepted any writer without a read of its own.
- **Fix.** The rule for [hand-offs in a draft](threads-in-draft-lose-update.md).
- **Cost.** As there.
- **Test.** `test_hand_off_in_one_draft_loses_no_update` in `test_fsspec_read_tracking.py`.
