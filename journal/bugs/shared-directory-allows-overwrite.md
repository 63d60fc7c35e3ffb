# A publisher could overwrite another team's blobs

- **Found by:** a model-run review of the manual, reproduced by a model-run tester.
- **Symptom:** In a shared directory, or with the documented S3 policy, a user without a grant replaced the only copy of another
  team's blob.
- **Cause:** Blobs and their directories were group-writable, and the policy allowed every PUT below `datasets/`.
- **Fix:** Files have mode 640. Below a root with mode 3750, only the metadata service creates directories: one for each attempt,
  sticky and group-writable. Listings and the removal of abandoned uploads ignore what other users leave there. The S3 policy
  limits each team to its dataset prefix, and requires `If-None-Match`.
- **Cost:** An existing directory or policy needs the operator's upgrade step. Each draft costs the metadata service a `mkdir` and
  an `rmdir`, and all its blobs share one directory. A Unix user can still change the blobs that it wrote. NFS was not tested.
- **Failed attempts:** The sticky bit alone: the publisher that creates a directory can rename its entries, and the collector
  cannot delete there. A directory for each of the 64 shards: every rank repeated 65 creations, and one rank's rename could
  replace another's writable directory with a read-only one. Only S3 needs shards.
- **MinIO trials:** Release 2025-01-20 rejects `s3:if-none-match` as a condition key, and `s3:ExistingObjectTag` for PutObject.
  With object lock in compliance mode, an overwrite succeeds and becomes the current version. Only the `Resource` protects there,
  and only AWS can confirm the condition.
- **Test:** `test_shared_directory.py`, with separate users and metadata nodes without capabilities;
  `test_shared_source.py::test_documented_policy_protects_the_blobs_of_another_team`, on MinIO.
