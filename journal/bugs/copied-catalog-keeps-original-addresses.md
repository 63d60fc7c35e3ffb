# A copy of etcd vouched for the metadata nodes of its original

- **Found by:** a model-run tester.
- **Symptom:** A client with two stopped addresses of the original and one of a staging copy read the copy.
- **Cause:** A starting node loaded the [stored addresses](last-metadata-node-refuses-new-clients.md) before it recognized
  the copy, and carried them through `recover`.
- **Fix:** A node that finds etcd at other addresses erases the list, and loads it only afterwards.
- **Cost:** After a move of etcd, a client needs half of its addresses until they have answered together.
- **Test:** CopiedCatalogDoesNotVouchForItsOriginal.
