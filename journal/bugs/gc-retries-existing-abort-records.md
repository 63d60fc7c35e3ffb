# On a full source, `gc` waited for records that already existed

d118d2d introduced it with [the reserve for aborts](full-source-loses-its-reserve.md).

- **Found by:** a model-run tester.
- **Symptom:** With about 100 free inodes, `gc` of 20 aborted drafts took 30.6 s, and of 48, 71.5 s. 436 gave no result in 120 s with a `retry_timeout` of 3 s.
  e71df29 took 0.1 s for 48. By the code, under 2 MiB of free space has the same effect.
- **Cause:** `RecordWriter::WriteDraft` retried its write for `retry_timeout`, and only then checked whether the record existed.
- **Fix:** The record of an abort does not wait for space. The collector continues at once with its rules for a full source, and a client repeats its request.
- **Rejected:** Checking first still waits for a record that is missing, and accepts one whose writer crashed before it synced the directory.
- **Cost:** On a full source, the client retries an abort or a fence instead of the metadata node.
- **Test:** `test_fenced_attempts_do_not_block_gc_of_a_full_directory`.
