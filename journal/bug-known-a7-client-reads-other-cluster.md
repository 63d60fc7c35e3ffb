# One wrong address of three decided the cluster while the others were paused

- **Found by:** the model-run tester `operator`.
- **Cause:** Silent addresses were skipped.
- **Fix:** Half of the addresses must agree. Servers remember the addresses that clients have compared, so a last survivor
  still serves. Open: one wrong address of two, where a majority would end all failover.
- **Cost:** A lone metadata node of three that has restarted serves no new client with the full list.
- **Tests:** test_one_wrong_address_cannot_decide_the_cluster, test_last_metadata_node_vouches_for_the_other_addresses.
- **Open:** The model-run tester `restores` reproduced that cost. test_last_metadata_node_vouches_after_its_restart is expected to fail.
  Storing the addresses in the catalog is untried.
