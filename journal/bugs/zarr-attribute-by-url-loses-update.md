# A reopened zarr group loses an attribute update

- **Found by** a model-run tester.
- **Symptom.** An attribute is read from one `open_group(URL)` and assigned through another. Another process's update in between
  is erased.
- **Cause.** The second open reads `zarr.json`, and the writing instance's read takes precedence over the process's.
- **Fix.** A change of zarr metadata is also checked against the process's reads.
- **Test.** `test_reopened_zarr_group_loses_no_attribute_update` in `test_fsspec_read_tracking.py`.
