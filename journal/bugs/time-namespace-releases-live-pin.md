# A reader in a time namespace lost its direct pin

- **Found by:** A model-run tester.
- **Symptom:** The node released the direct pin of a live reader whose time namespace had a boot time offset.
- **Cause:** The kernel shifts the start time in `/proc/PID/stat` by the offset of whoever reads it, so the
  two sides disagreed.
- **Fix:** Each client holds a marker from before its first open until its end, and its pins name that marker.
  While the marker is held, the node ignores start times.
- **Cost:** One descriptor for each client, and the field `Holder.marker_id`. Clients of the previous release
  have no such marker.
- **Test:** `test_direct_pins.py::test_pin_in_a_namespace_ends_exactly_with_its_process`.
