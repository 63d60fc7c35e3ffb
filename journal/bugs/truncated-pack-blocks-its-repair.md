# A truncated pack blocked its own repair

- **Found by:** a model-run test.
- **Symptom:** A pack had lost its last quarter. A publish that replaced the damaged objects was refused, or `gc` afterwards advised deleting the repaired version.
- **Cause:** The audit required the whole segment, although the remaining objects ended earlier.
- **Fix:** A manifest walk requires a blob only up to the last block that an extent references.
- **Cost:** A walk visits a linked segment once more whenever a leaf extends its referenced range.
- **Test:** `test_publish_repairs_a_truncated_pack`.
