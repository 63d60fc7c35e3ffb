# A node's key passed for any server

- **Found by:** A model-run review of the documented limits.
- **Symptom:** Clients and `doctor --strict` accepted a source server that ran with `node.key`.
- **Cause:** Clients checked only a server certificate's authority and key usage.
- **Fix:** Before the first request, a client requires the admin role of a metadata node, and refuses a source
  server that has the node role without it. The certificates of `tidepool init` have always met both rules.
- **Cost:** Certificates of another authority may need other roles.
- **Test:** `test_server_roles.py::test_node_certificate_is_refused_for_another_server`.
