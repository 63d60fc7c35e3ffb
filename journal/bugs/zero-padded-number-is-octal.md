# A zero-padded option was read as octal

- **Found by:** a model-run tester, as a lead. The test reproduces it.
- **Symptom:** `--shard-index 010` imported shard 8.
- **Cause:** CLI11 parses integers with C's prefixes.
- **Fix:** Every integer option of every command drops leading zeros first.
- **Cost:** The undocumented `0x` prefix is an error.
- **Test:** `test_import.py::test_zero_padded_shard_index_is_decimal`.
