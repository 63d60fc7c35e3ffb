# A truncated pack blocked its own repair

- **Found by:** a model-run test.
- **Symptom:** A pack had lost its last quarter. A publish that replaced the damaged objects was refused, or `gc` afterwards advised deleting the repaired version.
- **Cause:** The audit required the whole segment, although the remaining objects ended earlier.
- **Fix:** A manifest walk requires a blob only up to the last block that an extent references.
- **Cost:** A walk visits a linked segment once more whenever a leaf extends its referenced range.
- **Test:** `test_publish_repairs_a_truncated_pack`.
- **Open:** A pack above 16 MiB has several parts, and the walk requires each of them, so damage to a part that is no longer referenced still refuses the repair. The collector marks with the same walk, which must then keep such parts. No fix was attempted. `test_publish_repairs_a_pack_that_has_lost_a_part` is expected to fail.
