# `pin release --host` skipped an unreachable metadata node

- **Found by:** A model-run tester.
- **Symptom:** A host reached only one metadata node, and the operator only the other. The command released the host's live pin,
  `gc` freed the deleted version, and its reader got `MalformedDataError`.
- **Cause:** `MetaClient::ConfirmStaleGroups` ignored a metadata node that did not answer, although that node may still receive
  the host's heartbeats.
- **Fix:** Every configured metadata node must answer. Direct pins and awaited hosts do not depend on heartbeats, and need one
  answer.
- **Cost:** During the outage of a metadata node, the operator waits or passes a configuration without its address.
- **Test:** `PinTest.HostReleaseRequiresAnAnswerOfEveryMetadataNode`, and
  `test_host_release_requires_every_configured_metadata_node` in `test_lifecycle.py`.
