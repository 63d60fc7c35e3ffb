# Clients stayed with a metadata node that could not reach the source

- **Found by:** a model-run tester.
- **Symptom:** Half of the pins and direct opens failed after 30 s, and half of the publishes blocked for
  minutes.
- **Cause:** A client left a node only if it stopped answering pings.
- **Fix:** After 1 s of a call, the client asks its node to probe the source. It fails over if that probe is
  silent twice while another node's succeeds. A node that refuses requests after its own failed probe was
  rejected: with a source that is slow for everyone, no commit would end.
- **Cost:** The failover takes about 3 s. Slow calls send a probe every 1 to 8 s, and a node shares one source
  request among them.
- **Test:** `RebaseTest.ClientLeavesAMetadataNodeThatCannotReachTheSource`.
