# A transaction of `dir://` or of a cache did not roll back

- **Found by** a model-run review.
- **Symptom.** In `with layer.transaction`, each write through `dir://` committed at once and survived an exception. So did `rm` through
  `simplecache::` or `filecache::`, and a write through `AsyncFileSystemWrapper`, which is the `fs` of a zarr store.
- **Cause.** fsspec gives a layer its own transaction, but passes these calls to the target, which knows nothing of it.
- **Fix.** Above Tidepool, the layer's `transaction`, `start_transaction` and `end_transaction` are those of the instance below it.
- **Cost.** The rules of a transaction now apply: it changes one dataset, refuses worker processes, and covers other layers of the same
  instance. A second transaction of that instance is refused while the first is open.
- **Test.** `test_directory_layer_commits_or_rolls_back`, `test_asynchronous_wrapper_commits_or_rolls_back` and
  `test_cache_layer_commits_or_rolls_back_a_removal` in
  `test_fsspec_transactions.py`.
