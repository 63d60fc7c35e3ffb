# `status` did not name a node whose certificate had expired

- **Found by:** a model-run tester.
- **Symptom:** New clients of the node failed, while `status` showed it alive and without a problem.
- **Cause:** Its heartbeats use an established connection.
- **Fix:** A heartbeat reports the expiry, which becomes the node's `problem`. Like every problem of a node, it does not change the
  exit code.
- **Cost:** One field in the heartbeat. A node of an earlier release does not report it.
- **Test:** `test_service_limits.py::test_status_names_a_node_whose_certificate_has_expired`.
