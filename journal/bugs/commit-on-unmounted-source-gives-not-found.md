# A commit gave `not_found` while the source's disk was unmounted

- **Found by:** a model-run tester of the core.
- **Symptom:** The disk was unmounted for 3 s between a draft's last upload and its commit. The commit failed at once, and not retryably.
- **Cause:** Below an empty mount point, a write cannot create its temporary file. The write of the stamp passed that `kNotFound` on.
- **Fix:** `DirectoryStore` reports a missing upload directory as `kUnavailable` if the root also lacks the identity records. That covers every write.
- **Cost:** Such a write waits for `retry_timeout`.
- **Test:** `CommitOnAnUnmountedDiskIsRetryable`.
