# Writes escaped their thread's rollback

- **Found by** a model-run tester.
- **Symptom.** A named draft's change, and a write through another spelling of the configuration, survived.
- **Cause.** A draft cannot undo a change, and clusters were compared by unresolved path.
- **Fix.** The draft's commit fails after such a rollback, and paths are resolved. Refusing the change would break Lightning's
  saves to a draft.
- **Cost.** The draft must be repeated.
- **Test.** `test_rollback_fails_the_named_draft_that_it_changed` and `test_transaction_covers_another_spelling_of_its_config` in
  `test_fsspec_failures.py`.
