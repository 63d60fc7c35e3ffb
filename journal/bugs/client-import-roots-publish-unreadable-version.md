# A client's import roots gave a version that nobody could read

- **Found by:** a model-run tester.
- **Symptom:** An import in place from a root of the importer's own `client.toml` succeeded, and retention deleted the last
  readable version.
- **Cause:** Only the client's effective roots were checked, although nodes and other readers apply the cluster's.
- **Fix:** Each original that stays in place must also lie below the roots in the draft's source location, with symbolic links
  resolved. Copies still need only the client's.
- **Cost:** One more `open` for each file in place.
- **Test:** `test_import.py::test_import_in_place_needs_the_roots_of_the_cluster`.
