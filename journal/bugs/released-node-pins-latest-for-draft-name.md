# A new client pinned `latest` through a node of the previous release

- **Found by:** a model-run tester.
- **Symptom:** An open by draft name with a new named pin gave `conflict`, and left that pin on `latest`.
- **Cause:** The earlier node drops the draft name from the request. The client was upgraded before its node,
  against the upgrade order.
  A model-run tester showed the same for `pin create` against earlier metadata nodes, with exit code 0.
- **Fix:** A creation by draft name carries a version number that no dataset reaches. A current server ignores it, and an earlier
  one finds no such version, which the client reports as a `conflict` that asks for the upgrade. Bypassing the node for such pins was
  rejected, because every rank of a job would then connect to the metadata service.
- **Cost:** None.
- **Test:** ServerThatIgnoresTheDraftNameCreatesNoPin.
