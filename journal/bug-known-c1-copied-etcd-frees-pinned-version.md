# A copy of etcd freed a version that the original had pinned

- **Found by:** the model-run tester `operator`.
- **Cause:** The copy trusted reports that hosts had made to the original.
- **Fix:** The two detectors for etcd of copied-clusters.md are back: no report or activation counts in a foreign round, and
  a moved etcd asks every endpoint for an owner. Open: a copy whose original is stopped equals a move, and can delete
  versions. The detector for a copied `state_directory` was not restored, for lack of time; with the original stopped, that
  copy equals a reboot.
- **Cost:** A move of etcd delays the start by about 4 s.
- **Tests:** TwoClusterTest, NodesOfAMovedCatalogDoNotRefuseEachOther.
