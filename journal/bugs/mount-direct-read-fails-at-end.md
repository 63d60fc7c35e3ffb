# A direct read across the end of a mounted file failed

- **Found by:** a model-run tester.
- **Symptom:** An `O_DIRECT` read of 1 MiB into an unaligned buffer gave EIO.
- **Cause:** The kernel splits it into two requests, and the second began beyond the end, which is `out_of_range`.
- **Fix:** The mount returns 0 bytes for it. A truncated blob is `malformed_data`, and still gives EIO.
- **Cost:** None.
- **Test:** `test_mount.py::test_unaligned_direct_read_crosses_the_end`.
