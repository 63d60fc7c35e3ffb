# The last of three metadata nodes refused new clients after its restart

- **Found by:** a model-run tester, as a regression of [the majority rule](known-a7-client-reads-other-cluster.md).
- **Cause:** The addresses for which a node vouches were only in its memory.
- **Fix:** The catalog stores the newest 64 with the epoch id, so a recovered copy does not vouch for its original. A running node
  carries them into the next epoch.
- **Cost:** One write to etcd for each new list. A node that restarts on an empty etcd knows no address, so a client then needs
  half of its addresses.
- **Tests:** test_last_metadata_node_vouches_after_its_restart, LastNodeVouchesAfterARecoveryAndARestart.
