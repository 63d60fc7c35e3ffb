# A draft's block repeated a failed commit without its options

- **Found by:** a model-run tester.
- **Symptom:** `commit(rebase=True)` failed in an outage and was caught. The block's end then replaced the
  dataset with the draft's objects, and retention deleted the rest.
- **Cause:** The block's end called `commit` with the defaults.
- **Fix:** It passes the arguments of the last call.
- **Cost:** None.
- **Test:** `test_conflicts.py::test_block_repeats_a_failed_commit_with_its_arguments`.
