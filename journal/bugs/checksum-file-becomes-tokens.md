# A checksum file beside the shards became tokens

**Found by:** a model-run tester, as a lead that the fix's test then reproduced.

**Symptom:** `0.sha256` beside `0.u16` was accepted.

**Cause:** An extension with a digit counted as none.

**Fix:** It counts, without its number, so that `.part1` and `.part2` stay one type. An integer width such as `.u16` is kept.

**Cost:** More listings need `prefix` or `keys`.

**Test:** `test_extensions_with_digits_are_file_types` in tests/python/test_datasets.py.
