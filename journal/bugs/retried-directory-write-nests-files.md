# A retried directory write nested its files

- **Found by** a model-run tester.
- **Symptom.** The second `put` or `mv` stored `final/tmp/weights`.
- **Cause.** The failed attempt's target directory stayed in the process's set.
- **Fix.** New directories belong to their commit or named draft.
- **Cost.** None.
- **Test.** `test_repeated_move_has_the_same_target` in `test_fsspec_failures.py`.
