# Long abort reasons made a dataset unloadable

- **Found by:** a model-run tester.
- **Symptom:** After 300 refused commits with long binary keys and a restart, the dataset, `ls` and `gc`
  failed.
- **Cause:** Each draft record stored a message of 14 KiB, so a page exceeded etcd's reply limit.
- **Fix:** A stored reason has at most 512 bytes, and a dataset's records are read in pages of 192, which also
  fits those already stored.
- **Cost:** Only the first refusal has the whole message.
- **Test:** `RebaseTest.RecordOfARefusedDraftStaysSmall` and `DatasetCacheTest`.
