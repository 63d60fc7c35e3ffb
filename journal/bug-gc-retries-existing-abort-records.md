# On a full source, `gc` waits for records that already exist

This bug is open, and no fix has been tried. d118d2d introduced it with [the reserve for aborts](bug-full-source-loses-its-reserve.md).

- **Found by:** the model-run tester `tstamps`.
- **Symptom:** With about 100 free inodes, `gc` of 20 aborted drafts took 30.6 s, and of 48, 71.5 s. 436 gave no result in 120 s with a `retry_timeout` of 3 s.
  e71df29 took 0.1 s for 48. By the code, under 2 MiB of free space has the same effect.
- **Cause,** from reading the code: `RecordWriter::WriteDraft` retries its write for `retry_timeout`, and only then checks whether the record exists.
- **Possible rule:** The collector checks first, on a disk whose identity it has verified.
- **Test:** `test_fenced_attempts_do_not_block_gc_of_a_full_directory` is expected to fail.
