# A zarr driver could not remove its workers' chunks

- **Found by** a model-run test.
- **Symptom.** A driver read `nchunks_initialized` and set an attribute, and its workers wrote chunks. Its `resize`, or an assignment
  of the fill value, then raised `ConflictError` and left the array partly cleared.
- **Cause.** zarr removes a chunk to write the fill value, and the [first removal](write-ends-listing-protection.md) compared the listing again.
- **Fix.** Below a directory whose zarr metadata the instance has accessed, a listing checks a removal like a replacement.
- **Cost.** There, a listing protects only the files that exist at the instance's first change.
- **Test.** `test_zarr_driver_removes_its_workers_chunks` in `test_fsspec_listings.py`.
