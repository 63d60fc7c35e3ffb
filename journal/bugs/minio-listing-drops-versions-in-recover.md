# A listing of MinIO ended early, so `recover` dropped versions

- **Found by:** a model-run tester.
- **Symptom:** With the datasets `model` and `model-ema` and over 1,000 records, `recover` omitted 44 versions and a dataset, and `gc`
  freed their blobs. An import of such directories omitted objects.
- **Cause:** Each page began with `start-after`. If that lies in `model/`, MinIO counts the earlier keys of `model-ema/` against
  `max-keys`, and returns a short page that is not marked as truncated.
- **Fix:** The listing's cursor keeps the store's continuation token. The comparison of the catalog with the source, which skips
  collected versions with `start-after`, does not skip in such a dataset.
- **Cost:** That comparison lists more pages. In an experiment, a token whose cache id MinIO did not know gave the short page too, so a
  restart of MinIO within a listing may still shorten it. The record index has no subdirectories, so `recover` then refuses.
- **Test:** `test_s3_pagination.py`.
