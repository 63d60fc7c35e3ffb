# A cache returned another cluster's file

- **Found by** a model-run test.
- **Symptom.** With one `cache_storage`, `simplecache::` and `filecache::` returned staging's `tokens@1` to a client of
  production.
- **Cause.** A numbered path's copy was identified by the path alone.
- **Fix.** `simplecache::` compares each copy's ETag, and stores other content under a second name. Above another layer, the name
  includes the content. `filecache::` compares the version's content id, which it requests once in each process. If the version is
  deleted or the service is unreachable, a copy is served only to a client with the same `metadata` addresses. The cluster id was
  rejected, because a client needs the service to learn it.
- **Cost.** `simplecache::` downloads the copies of earlier releases again if they have no ETag or are above another layer.
  `filecache::` needs the service once for each of its own. A new cluster at the same addresses is not detected while its version
  of that number is deleted or unreachable.
- **Test.** `test_cache_separates_clusters` in `test_fsspec_version_identity.py`.
