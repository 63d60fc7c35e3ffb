# The refusal of a second layer's transaction named no remedy

- **Found by** a model-run tester.
- **Symptom.** `with images.transaction, labels.transaction` for two layers of one instance raised "already in a transaction". The manual
  did not state that a rollback discards another thread's write through a sibling layer.
- **Cause.** A layer's transaction [is that of its instance](layer-transaction-does-not-roll-back.md), which has one at a time and
  covers every thread.
- **Fix.** The error names both remedies, and the manual states the scope, which is equal with and without layers.
- **Cost.** The program stays refused until it enters only the outer transaction, or uses separate instances.
- **Test.** `test_second_transaction_of_sibling_layers_names_its_remedies` and `test_rollback_covers_another_thread_only_through_its_instance`
  in `test_fsspec_transactions.py`.
