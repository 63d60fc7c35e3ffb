# A restart could not open its pinned version by draft name

- **Found by:** a model-run tester.
- **Symptom:** `open("DATASET@NAME", pin=...)` failed after the version was deleted or the name was published
  again.
- **Cause:** The name was resolved among the visible versions before the pin was considered.
- **Fix:** The service finds the pin first, and compares the draft name of its version.
- **Cost:** None.
- **Test:** `test_version_names.py::test_named_pin_keeps_the_version_of_a_name`.
