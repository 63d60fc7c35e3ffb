# A new client pinned `latest` through a node of the previous release

- **Found by:** the model-run tester `publishing`.
- **Symptom:** An open by draft name with a new named pin gave `conflict`, and left that pin on `latest`.
- **Cause:** The earlier node drops the draft name from the request. The client was upgraded before its node,
  against the upgrade order.
- **Fix:** The changelog states the order and this reason. Bypassing the node for such pins was rejected,
  because every rank of a job would then connect to the metadata service.
- **Cost:** Outside that order, the pin must be released.
- **Test:** None.
