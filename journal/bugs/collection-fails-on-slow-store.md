# Collection fails on an S3 store that deletes slowly

- **Found by:** A model-run tester, with a proxy that takes 10 ms for each deleted key. ceeaef75, which deletes keys one by one, succeeds there. **Open.**
- **Symptom:** With 9,000 unreferenced blobs, `gc` exits with 75: "no traffic for 20 s". MinIO without a proxy gave the same when it had CPU time for 140 deletions a second.
- **Cause:** Sixteen batches of 1,000 keys run at once, each with a fixed idle timeout of 20 s. A retry has the same size and timeout, and `retry_timeout` ignores the store's progress.
- **To try:** Double the timeout after each expiry, as reads do, and count any batch's success as progress. No fix was tried, and it has no test.
