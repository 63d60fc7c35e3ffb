# An open fails while its node is down and the source refuses requests (open)

- **Found by:** a model-run reading of [the pin roster](../design/pin-roster.md), which lists it as a cost.
- **Symptom:** With a killed node and `error_fraction = 1`, an open ends with a retryable error. With the node running, it succeeds.
- **Cause:** A client without a node must enter the roster, which is a write to the source, before its pin is acknowledged.
- **Options, none built:** Acknowledging without the write loses the pin if etcd rolls back. Waiting without a limit ignores `metadata_timeout`.
  Borrowing the stopped node's session would let the restarted node report a round without these pins. A placeholder session
  for each metadata node is awaited after every crash of that node with its etcd member, so it would stop all collection.
- **Why no general fix exists:** Suppose that the open succeeds without a write to the source. Its client is then partitioned, and etcd and the
  metadata nodes restart on older disks. Every disk and reachable process now equals those of a history without the open. In that history,
  collection must resume without an operator, so it frees the pinned version in this one. Only a node that stopped seconds before the source
  is still active in the roster and could vouch for the client, which would leave every longer outage of a node as it is.
- **Test:** `test_service_limits.py::test_version_opens_while_the_source_refuses_requests`, expected to fail without the node.
