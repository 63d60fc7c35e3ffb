# An open draft with a numeric name could not be committed after an upgrade

- **Found by:** a model-run tester.
- **Symptom:** The upgraded committer of `--draft 1200 --attempt job-7` exited with 2, and a new name would have abandoned the
  finished writers.
- **Cause:** The client refused an ambiguous name before it knew whether the call would join an attempt.
- **Fix:** With a token, the metadata service checks the name, and only when it starts an attempt. That covers names with `/` too.
  It exempts clients of e71df29, whose jobs continue during an upgrade.
- **Cost:** That refusal takes a request.
- **Test:** `test_version_names.py::test_stored_attempt_with_a_numeric_name_can_be_committed` and
  `DraftTest.AmbiguousNameIsRefusedOnlyForANewAttemptOfAnUpgradedClient`.
