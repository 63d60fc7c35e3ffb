# A node with an expired certificate failed its host's opens

- **Found by:** a model-run tester.
- **Cause:** A client bypasses its node after a retryable error, and a refused handshake was final. `doctor` said that reads would bypass the node.
- **Fix:** A refused connection is retryable on the two channels that have another route: from a client to its node, and from the node to the
  metadata service. A client whose own certificate is wrong gets its refusal from the service.
- **Rejected:** Bypassing after every `permission_denied` would repeat each request that the grants refuse, and its audit line.
- **Test:** test_client_bypasses_a_node_with_an_expired_certificate.
