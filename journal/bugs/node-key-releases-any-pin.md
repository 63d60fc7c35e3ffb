# A node certificate released any pin

- **Found by:** A model-run tester.
- **Symptom:** `pin release` with `node.crt` ended another identity's pin on any host, without an audit line.
- **Cause:** The metadata service skipped the check of the owner for the node role.
- **Fix:** A node names its machine's boot ids in each release and report, and is trusted only for the pins
  and sessions of those boots. Any other release is checked and logged as a client's.
- **Cost:** Two fields. Pins of the previous release keep the old rule, because its nodes name no boot. Nodes
  share a certificate, so a program that has the key and learns another machine's boot id can still claim it.
- **Test:** `test_grants.py::test_node_certificate_releases_no_pin_of_another_identity`.
- **Rejected:** Binding pins to an IP address fails for a node whose address changes.
