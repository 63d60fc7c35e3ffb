# A draft name with `v` selected a version number

- **Found by:** a model-run tester.
- **Symptom:** With the drafts `v0`, `v1` and `v2`, `cat DATASET@v1` returned the first, and `delete` deleted
  it.
- **Cause:** The number parser accepted a leading `v`, which the manual never mentioned, and a number took
  priority over a name.
- **Fix:** The prefix is gone, so stored names such as `v1` work. One function, `IsDraftName`, separates names
  from numbers everywhere. It also accepts a date such as `2027-01-09`, which counted as a mistyped number.
- **Cost:** `@v3` no longer means version 3.
- **Test:** `test_version_names.py::test_names_that_resemble_numbers_select_their_versions`.
