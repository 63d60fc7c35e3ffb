# A freed `dir://` layer above an archive with nested options closes its open member

- **Found by** a model-run tester, as a regression from e71df29.
- **Symptom.** A member that outlives its `dir://` layer raises `ValueError: seek of closed file`, if the archive is in a chained URL or has
  `target_protocol="tidepool"`. fsspec 2026.6.0 and 2026.9.0 are affected, and 2025.2.0 is not.
- **Cause.** `creates_tidepool_target` descends through the archive's options, so `_LayerInstances` does not store the layer, even with a version
  number. The archive is freed with the layer, and its finalizer closes the member.
- **No fix was attempted.** The file that `DirFileSystem.open` returns could reference the archive.
- **Workaround.** Keep a reference to the layer.
- **Test.** `test_open_member_outlives_its_directory_layer_with_nested_options` in `test_fsspec_versions.py` is expected to fail.

**Closed.** A member references the layer that has opened it. The test is `test_open_member_outlives_its_directory_layer`.
