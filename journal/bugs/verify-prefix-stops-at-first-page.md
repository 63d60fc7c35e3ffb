# `verify` of a prefix stopped if its first manifest page was damaged

- **Found by:** a model-run tester.
- **Symptom:** It exited with 6, but listed no object and read none.
- **Cause:** The lookup that distinguishes an object from a prefix failed on that page.
- **Fix:** `verify` then checks the prefix. If that shows no damage, it reports the lookup's error.
- **Cost:** None. The count of a damaged page includes all its objects, because their keys are unknown.
- **Test:** test_verify_of_a_prefix_continues_after_its_first_page.
