# A collected version that is visible again makes `gc` fail

- **Found by:** a model-run tester.
- **Symptom:** The source lost the records of a version's deletion and collection, and its manifest has pages outside its root. After `recover --accept-loss`,
  `gc` fails for that dataset with "manifest of version N".
- **Cause:** The recovery [makes the version visible](accept-loss-restores-collected-version.md), so `Collector::MarkBlobs` reads its deleted manifest pages.
- **Fix:** None. A second deletion of the version ends the failure. Not tried: writing the collection's index entry before the blobs are deleted.
- **Failed attempt:** Keeping the version deleted with a pin `recovered-ID`. The collector reads the manifest of a pinned version too.
- **Test:** `test_lost_collection_record_does_not_fail_gc`, which is expected to fail.
- **Resolved** by [epoch ownership](../design/epoch-ownership.md): marking skips inherited manifests until the adoption, which refuses such a version.
  `test_collected_version_without_any_trace_is_refused` replaces the test.
