# The deployment files needed two steps that the manual omitted

- **Found by:** a model-run tester, by reading the files.
- **Symptom:** `ProtectSystem=strict` makes every path read-only except a unit's own directories. On a read-only bind mount, a node
  logged an error and ran without flash, and a metadata node served but could not commit to its source directory. A node needed no
  write access to the source. On Kubernetes, applying a new image replaces the metadata pods one at a time and the nodes meanwhile,
  although the upgrade requires all metadata nodes to stop first.
- **Cause:** The files were run only with their example paths and one release.
- **Fix:** [Operations](../../docs/operations.md) gives the `ReadWritePaths` drop-in and the `kubectl` commands, and the files refer to it.
- **Rejected:** `ProtectSystem=full`, which weakens every installation. `updateStrategy: OnDelete`, which disables the rolling restart
  for new certificates and grants.
- **Test:** None. Neither procedure has run under systemd or Kubernetes.
