# An example batch from another thread or package is omitted

- **Found by:** A model-run tester.
- **Symptom:** Two epochs trained on 24 of 32 samples if the hook was in a package named `loops`, or read its example in a pool
  thread.
- **Cause:** [The search of the call stack](example-batch-in-lightning-hook-omits-samples.md) took any such package for
  Lightning's, and sees only the current thread.
- **Fix:** It compares the whole package name. A running trainer reads an unwrapped loader only on its own thread, so a pass of
  such a loader whose stack shows no Lightning is a hook's too.
- **Second fix:** A wrapper's prefetch thread starts the trainer's own pass with the same stack as a hook's thread, also while the trainer is
  in a hook. So a thread's pass is undone only afterwards: when Lightning's loop starts the next pass itself, and has trained on no batch since.
- **Open:** A wrapper that has a thread of its own. Undoing the earlier of two threads' passes would repeat samples if the wrapper starts several
  passes for its queue. Also a hook's thread that reads within an epoch's last batch, and a checkpoint between its read in `on_train_start` and the
  end of the first batch, which has the position after the example.
  A model-run tester found two more cases. A thread's whole pass moves the position to the next epoch, so it is not undone, and the trainer skips
  an epoch's order. And only the same loader undoes a pass, so an example after the last epoch is omitted by the next `fit` with a new loader.
  No fix was tried for these: each needs another guess about whose pass it was. The manual promises nothing for a thread that reads a wrapped loader.
- **Cost:** None.
- **Test:** `test_indirect_example_batch_consumes_nothing`, `test_example_batch_in_a_thread_leaves_the_validation_whole` and
  `test_thread_of_a_wrapper_is_no_hook` in `test_framework_epochs.py`. `test_example_batch_of_a_wrapper_in_a_thread_consumes_nothing`
  covers the second fix, and is expected to fail for `PrefetchingLoader`, as are
  `test_whole_pass_of_a_wrapper_in_a_thread_consumes_nothing` and `test_example_batch_of_a_wrapper_in_a_thread_leaves_the_next_fit_whole`.
- **Closed:** By [the rules of the trainer's position](../design/trainer-position.md): no iterator moves the position, so the search and both fixes are deleted. All these tests pass.
