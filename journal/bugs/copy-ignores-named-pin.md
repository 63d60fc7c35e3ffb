# A pinned instance copied newer bytes

- **Found by** a model-run tester.
- **Symptom.** `cp`, and a read in a transaction, used the newest version despite `pin`.
- **Cause.** Both use the draft's preview.
- **Fix.** They are refused if the file differs from the pinned one, and the error gives its numbered path.
- **Cost.** That refusal.
- **Test.** `test_pinned_instance_copies_no_newer_content` in `test_fsspec_versions.py`.
