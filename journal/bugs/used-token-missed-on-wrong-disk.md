# An attempt token could publish twice after the source had an old or empty disk

- **Found by:** a model-run tester, by reading the code.
- **Symptom:** In a unit test, the token of a collected version began a new attempt.
- **Cause:** The token was saved to whichever disk was attached when its tombstone expired. A new attempt also took its absence from any disk as proof.
- **Fix:** The disk's identity is checked after the save, before the tombstone is erased, and after a lookup that finds nothing.
- **Cost:** One check for each dataset with tombstones, and for each new attempt with a chosen token, which gives `unavailable` on a wrong disk.
- **Test:** `UsedTokenIsNeitherSavedNorMissedOnAnOldDisk`.
- **The same mistake, found by a review of every source access:**
  - A token that only a draft has, because e71df29 committed its version, was saved to any disk, and the draft was erased even after a failed save.
    Each save now requires the stamp, and the drafts stay until it succeeds. Test: `TokenThatOnlyADraftHasOutlastsAnOldDisk`.
  - The repetition of a commit whose draft was erased got a final `conflict` from a disk without its attempt record. It now gets `unavailable`.
    Test: `RepetitionOfACommitIsRetryableOnAnOldDisk`.
