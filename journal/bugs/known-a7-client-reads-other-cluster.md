# One wrong address decided the cluster while the others were silent

- **Found by:** a model-run tester.
- **Cause:** Silent addresses were skipped.
- **Fix:** A majority of the addresses must be known to be of one cluster. The catalog
  [keeps the addresses](last-metadata-node-refuses-new-clients.md) that clients have compared, so a last survivor still serves.
  A first fix required only half, which let one wrong address of two decide.
- **Open:** Half suffice for a catalog that knows no address. Its answers equal those of a right cluster whose second node has
  been down since the upgrade or since the loss of etcd, and refusing that cluster would end its failover. A cache node reports even
  a list of one address, so the gap needs a cluster with one metadata node and no cache node that has started in its epoch.
- **Rejected:** Letting a metadata node report its own address would close that gap, but refuse the right cluster in the equal state, so
  a cluster of two would stay down after a loss of etcd with one of its machines.
- **Cost:** A list of two addresses, one of which has never answered, is refused until that one is removed.
- **Tests:** test_one_wrong_address_cannot_decide_the_cluster, test_wrong_one_of_two_addresses_is_not_used, MetadataAddressesTest.
- **Closed:** The exception for half of the addresses is [deleted](../design/source-lease.md#majority-reboot-and-a-moved-etcd), at the cost that "Rejected" names.
