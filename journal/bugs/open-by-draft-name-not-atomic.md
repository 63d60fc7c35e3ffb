# An open by draft name gave a false `not_found`

- **Found by:** a model-run tester.
- **Symptom:** With one name for all snapshots and `--keep 1`, delayed opens reported a deleted version.
- **Cause:** The client resolved the name with a listing, and opened the number later.
- **Fix:** The name travels in the request, and the service resolves it in the transaction that pins the
  version. Named pins and a draft's base do the same. Repeating the two steps was rejected for opens, because
  a slow reader loses to a steady publisher every time. `rollback` needs the number for its own name, so it
  resolves again after its draft has begun.
- **Cost:** New request fields, so nodes must be upgraded before readers. The client checks the name of the
  version that it gets.
- **Test:** `test_version_names.py::test_open_resolves_its_name_and_pin_when_it_takes_effect`.
