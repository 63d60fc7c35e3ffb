# A corrupt roster blocked a recovery

- **Found by:** a model-run tester, as a lead.
- **Symptom:** `recover` reported that the roster was corrupt, and named no remedy.
- **Cause:** The remedy, to delete the object and so use the previous roster, was undocumented. Its test then lost a pinned
  version: unlike commits, a collection just after a recovery did not wait for the nodes that an older roster omits.
- **Fix:** `recover` supersedes it with the last intact roster and an awaited host `unknown-holders`, and collection waits as
  commits do. A first fix advised the deletion, which lost the pin of a paused holder that only that roster listed.
- **Cost:** In a recovered cluster, `gc` waits up to 10 s after a metadata node's start. After a repair, no earlier version is
  collected until an operator releases `unknown-holders`.
- **Tests:** `HolderThatOnlyACorruptRosterListsKeepsItsVersion`, `LossOfTheNewestRosterKeepsThePinsOfRunningNodes`.
