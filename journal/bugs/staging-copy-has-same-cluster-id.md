# A client with one address of each cluster read either at random

- **Found by:** a model-run tester.
- **Cause:** `recover` keeps the cluster id, and nothing else was compared.
- **Fix:** Clients and `doctor` compare epochs. Clients have each server confirm a difference against its catalog. Open:
  while the original is silent, a copy equals a recovery.
- **Cost:** One round trip before the first call to an address that was silent.
- **Tests:** test_metadata_of_a_cluster_and_its_copy_is_refused.
