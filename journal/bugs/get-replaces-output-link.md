# `get` replaced a symbolic link instead of its target

- **Found by:** a model-run tester.
- **Symptom:** `get KEY LINK` exited 0, and the link's target kept its old bytes.
- **Cause:** The checks followed the link, and the final rename did not.
- **Fix:** An `OUTPUT` that is a link is resolved first. Links below an output directory are still never followed.
- **Cost:** None.
- **Test:** `test_read.py::test_get_writes_through_a_link_that_is_its_output`.
- **First attempt:** `canonical`. A model-run tester showed that it refused a link to a new file, and that
  `get KEY /dev/stdout >> FILE` erased the file. A descriptor's link is refused (`test_get_refuses_a_link_to_a_descriptor`).
