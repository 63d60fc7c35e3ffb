# The adoption freed the last intact version beside one with wrong bytes

- **Found by:** a model-run test.
- **Symptom:** A restore left a blob of the newest version at its full size, half of it zeros. `gc --adopt` freed the intact predecessor.
- **Cause:** The audit compared only names and sizes.
- **Fix:** The adoption verifies the blocks that a version in use does not share with the previous one in use. It compares the oldest of them with each deleted version. What remains unread is in every version, so none could replace another.
  The refusal names `pin create --deleted`, because deleting the damaged version lets the next adoption free the intact one.
- **Rejected:** Reading every version, which costs 600 TB for a dataset that has only been appended to. Reading whole segments, which would refuse a version that `verify` accepts. `diff`, which compares content and so misses a second upload of equal bytes.
- **Cost:** One metadata node reads the differing data, such as every retained checkpoint, and an interrupted adoption starts again. The rate is not measured. Imported objects are not read.
- **Tests:** `test_adoption_is_refused_while_a_blob_has_wrong_bytes`, `test_adoption_ignores_damage_that_no_other_version_could_replace`, `ManifestComparisonTest`.
