# A read with `--pin` created a released pin again

- **Found by:** a model-run tester.
- **Symptom:** `cat --pin NAME` during `pin release` printed `latest`, and left a permanent pin on it.
- **Cause:** The command listed the pins and then called an open that creates a missing pin.
- **Fix:** `OpenOptions::creates_pin` is false for the commands, so one request finds the pin or fails.
- **Cost:** None; it saves a request.
- **Test:** `test_version_names.py::test_open_resolves_its_name_and_pin_when_it_takes_effect`.
