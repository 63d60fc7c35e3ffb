# A running gateway mixed two contents of a restored number

- **Found by:** a model-run test.
- **Symptom:** etcd and the source were restored together without `recover`, and a publish reused a lost number. A download by that number got its first
  range from the lost version, and its second from the new one.
- **Cause:** A version list replaced the open version, and nothing recorded that the number had had other content. The pin timeout had the same effect.
  Until then, new readers got the lost content.
- **Fix:** The gateway keeps the content id of each number that it has opened, and refuses every request by a number that it has seen with two. `latest`
  works, except for ranges without `If-Match`. The numbers that it has opened count toward the dataset's highest one. It compares its open versions with the
  catalog each second, in the background.
- **Rejected:** Refusing only ranges, because a directory copy or a zarr array mixes whole objects.
- **Cost:** One version list a second for each dataset with an open version, and about 150 bytes for each version that the gateway has ever opened.
- **What remains:** A gateway that starts after the restore [cannot know the lost content](restore-mixes-gateway-ranges.md). A running one serves it until its next comparison.
- **Test:** `test_source_restore.py::test_a_reused_number_is_refused`, and `test_latest_follows_a_restore_of_every_disk_without_a_recovery`.
