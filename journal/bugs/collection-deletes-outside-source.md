# Collection deleted files behind a symbolic link

- **Found by:** A model-run tester.
- **Symptom:** A publisher put a link into its draft's directory of a directory source and aborted the draft.
  The metadata node deleted the files of the link's target.
- **Cause:** Listing and deletion both followed links.
- **Fix:** Below `datasets/`, both open each directory from its parent with `O_NOFOLLOW`, so a link that
  appears between them has no effect either. Links are not listed.
- **Cost:** One `openat` for each path segment. Blobs behind a link stay readable, but are neither collected
  nor accepted by a commit.
- **Test:** `BlobDirectoryTest.NeitherListsNorDeletesThroughASymbolicLink`.
