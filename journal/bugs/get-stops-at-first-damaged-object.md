# `get` omitted the intact objects after a damaged one

- **Found by:** a model-run test.
- **Symptom:** The rescue of a damaged version saved one of five intact objects, and named only the damaged one. The operator then deleted the version.
- **Cause:** The first failed read ended the download. A damaged manifest page ended its listing too.
- **Fix:** `get` logs and omits a damaged object or page, continues, and fails at the end with their count. It lists as `verify` does. Any other error says that the download is incomplete.
- **Cost:** The download of a wholly damaged version tries every object before it fails.
- **Tests:** `test_get_saves_every_intact_object`, `test_get_continues_after_a_damaged_manifest_page`.
