# `pin release --host` skips an unreachable metadata node

- **Found by:** the model-run tester `restores`.
- **Symptom:** A host reached only one metadata node, and the operator only the other. The command released
  the host's live pin, `gc` freed the deleted version, and its reader got `MalformedDataError`.
- **Cause:** `MetaClient::ConfirmStaleGroups` ignores a metadata node that does not answer, although that node
  may still receive the host's heartbeats.
- **Fix:** Open. No fix was attempted.
- **Test:** `test_host_release_keeps_pin_that_is_live_at_unreachable_metadata_node` in
  `test_recovery_open_issues.py`, which is expected to fail. It models the partition with an address that
  refuses connections.
