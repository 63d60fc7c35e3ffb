# A numeric draft name selected another version

- **Found by:** a model-run tester.
- **Symptom:** After saves with `draft=str(epoch)` from epoch 0, `model@2` loaded epoch 1.
- **Cause:** Any label was a valid draft name, and every reader parses digits as a version number.
- **Fix:** `Client::Publish` refuses a name that `IsDraftName` rejects, before any upload. The check is in the
  client, so a running job of the previous release survives the upgrade of the metadata nodes.
- **Cost:** Programs with such names must add a prefix. Stored versions with them open only by number.
- **Test:** `test_version_names.py::test_name_that_is_a_version_is_refused`.
