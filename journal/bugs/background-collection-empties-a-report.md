# A background collection could empty the report that a test checks

- **Found by:** reading. It was not seen to fail.
- **Cause:** `test_source_without_inodes_is_freed_by_a_deletion` asserts that `gc` frees a version. After a minute, which a slow machine reaches, the background collector can free it first.
- **Fix:** Its cluster has `gc_interval = 0`, like those of the other tests that check what a report has freed.
- **Cost:** None.
