# The direct pin of a container outlived its process

- **Found by:** A model-run tester.
- **Symptom:** A reader in a child PID namespace opened while its node was down, and exited. Its pin stayed,
  and was not listed as stale.
- **Cause:** The node cannot look up a PID of another namespace.
- **Fix:** The absence of the client's marker, which is visible from every namespace, proves its end. See
  [time-namespace-releases-live-pin.md](time-namespace-releases-live-pin.md).
- **Cost:** Three system calls for each holder, twice a second.
- **Test:** `test_direct_pins.py::test_pin_in_a_namespace_ends_exactly_with_its_process`.
- **Rejected:** Searching `/proc` for the namespace needs the permission to trace every process.
