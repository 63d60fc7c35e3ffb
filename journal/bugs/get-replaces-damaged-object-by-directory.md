# `get` succeeded without the object whose manifest page was damaged

- **Found by:** a model-run test of an [earlier fix](get-stops-at-first-damaged-object.md), which caused it.
- **Symptom:** A version had the objects `data` and `data/index`, and the leaf of `data` was damaged. `get DATASET/data` downloaded `data/index` and exited with 0.
- **Cause:** After a failed lookup, `get` selected the prefix `data/`, and dropped the error if all pages of that prefix were intact.
- **Fix:** It still saves those objects, and then fails with the error of the lookup.
- **Cost:** If no object `data` exists, the download is complete and fails too. `get DATASET/data/` succeeds.
- **Test:** `test_get_fails_if_only_the_manifest_page_of_the_key_itself_is_damaged`.
