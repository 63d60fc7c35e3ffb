# A metadata node loaded one dataset three times at once

- **Found by:** CI. `test_dataset_whose_records_exceed_one_gateway_reply_is_loaded` timed out after 30 s under ThreadSanitizer.
- **Wrong guess:** The machine's load. Alone, the test took 25 to 32 s, so it had always passed by a small margin.
- **Cause:** A profile showed 8 CPU s in the metadata node without a request, and 26 s in the one that answered. Each caller of
  `DatasetCache::RefreshState` ran its own load, so the scan at the start, the request and a verification parsed the same 6 MB.
- **Fix:** The callers of one dataset share a load, which continues when they are cancelled. The test now takes 12.5 s, unchanged.
- **Not enough:** Beside a load average of 80 it still took 29 s, nearly all in nlohmann's lexer. etcd's replies are now parsed by Boost.JSON. For 8 MB,
  it needs 22 to 28 ms where nlohmann needs 106 to 126 with values of 200 bytes, and 4 to 7 ms against 60 to 68 with values of 8,000 (three runs, busy machine).
- **Left alone:** Stored records, whose field names come from nlohmann's macros.
- **Test:** `CallersShareOneLoadThatOutlastsTheirTimeouts` counted four reads without the fix.
