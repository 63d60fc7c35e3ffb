# A repeated publish returned a version that a recovery had hidden, or that lacked blobs

- **Found by** a model-run test.
- **Symptom.** After `recover --accept-loss`, the same draft name and token gave exit code 0, but the objects could not be read.
- **Cause.** The commit returned any version with its attempt.
- **Fix.** A version from an earlier epoch is returned only if it is visible or was deleted by a request or the retention, which its record
  now states, and if the source has its blobs. Otherwise the result is `conflict`. Refusing every deleted version was rejected, because a
  retry after a lost reply must succeed when retention has already deleted its version.
- **Cost.** Such a repetition audits the version. It also conflicts for an inherited version that an earlier release's retention has
  deleted.
- **Tests.** `src/meta/drafts/repeated_commit_test.cc`.
