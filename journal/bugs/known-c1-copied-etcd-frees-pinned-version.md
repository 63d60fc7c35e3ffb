# A copy of etcd freed a version that the original had pinned

- **Found by:** a model-run tester.
- **Cause:** The copy trusted reports that hosts had made to the original.
- **Fix:** The two detectors for etcd of [copied-clusters.md](../design/copied-clusters.md) are back: no report or activation counts in a foreign round, and
  a moved etcd asks every endpoint for an owner. It also reads the etcd at the earlier addresses. If that has the epoch and
  lacks a key that was just written here, this catalog is a copy, even if the original's metadata nodes are stopped.
  A [copied `state_directory`](copied-state-directory-releases-pins.md) has its own entry.
- **Open:** A copy that starts while the original's metadata nodes and etcd are both down. To move etcd, an operator stops both,
  copies the disks and starts the copy, so every running process and stored byte is equal. The two differ only in whether the
  original starts again later. Requiring `recover` after each change of addresses was rejected: the owner of a copy would run it
  too, and metadata nodes that spell the members differently would need it after each restart of the cluster.
- **Cost:** A move of etcd delays the start by 4 to 8 s, and needs `recover` if the earlier etcd still runs.
- **Tests:** TwoClusterTest, NodesOfAMovedCatalogDoNotRefuseEachOther, test_copy_of_etcd_does_not_serve_while_its_original_answers.
- **Resolved** by [epoch ownership](../design/epoch-ownership.md): a moved etcd needs `recover`. The deletions of that epoch free nothing, and
  `pin create --deleted` reads such a version (`CopyOfAStoppedCatalogFreesNoVersionOfItsOriginal`).
