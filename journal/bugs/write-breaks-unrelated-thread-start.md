# A write broke the start of unrelated threads

- **Found by** a model-run tester, as a regression.
- **Symptom.** `Thread.start` raised for a target without a truth value, such as a compiled module.
- **Cause.** The check for pool workers applied `or` to the target.
- **Fix.** Only a Python function or method is inspected.
- **Cost.** None.
- **Test.** `test_thread_target_needs_no_truth_value` in `test_fsspec_transactions.py`.
- **Closed.** `Thread.start` is [no longer wrapped](../design/fsspec-one-writer.md), so its test is gone.
