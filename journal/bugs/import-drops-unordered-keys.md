# `import` omitted objects of a store that does not list in byte order

- **Found by:** A model-run test with SeaweedFS, which lists `en/` before `en-GB/`.
- **Symptom:** Exit code 0, and a version with 1,101 of 1,302 objects.
- **Cause:** The importer dropped each key that was not above the previous page's last one, a filter meant for the [repeated listing](minio-restart-truncates-import.md).
  Below it, the store sorted each page and then failed to recognize its own position, so it continued with `start-after` instead of the continuation token.
- **Fix:** A listing always continues with the token, and records whether the store has broken byte order. The filter applies only to the keys of earlier listings. On an unordered store,
  a repeated listing with more of those keys gives `conflict`, `--shard-boundaries` is refused, and the listing of records does not skip.
- **Checked and left:** The listings of blobs skip with `start-after`. Their names have hexadecimal segments, whose order by directory equals byte order.
- **Rejected:** A set of all listed keys, which needs memory for each object.
- **Cost:** None on an ordered store.
- **Ranges:** A shard sees only its own range, so it can miss that the store is unordered. A tester lost 10 of 20 objects that way on SeaweedFS, since `train/` preceded the boundary `train-4.parquet`.
  Only such directories differ between the two orders, so the range that they belong to in byte order now lists each by name. That includes the directory of the boundary's own name, which the first fix missed. It costs a request for each boundary, and for each of its characters below the slash.
- **Tests:** `test_unordered_listings.py`.
