# A deleted version read as zeros through the gateway

- **Found by:** a model-run test.
- **Symptom:** zarr had opened an array by version number. After retention had deleted that version and the gateway had restarted, it read zeros without an error.
- **Cause:** Each key of a deleted version gave 404, like an absent key of a live one. To zarr, an absent chunk has the fill value.
- **Fix:** A number up to the dataset's highest one that is not visible gives 409, and so does `latest` if every version is deleted. Listings keep 404
  `NoSuchBucket`, which differs from an empty listing.
- **Rejected:** 410 and 403, which some S3 clients treat as an absent key. 409 for an unpublished number too, which would break a poll for the next version.
- **Cost:** An existence check of a key in a deleted version raises. So does that of a number which a recovery has skipped.
- **What remains:** If a restore loses a whole dataset, or is not followed by `recover`, nothing tells a new gateway that the number existed.
- **Test:** `test_deleted_versions.py`. `test_source_restore.py` now expects 409 for a lost number.
