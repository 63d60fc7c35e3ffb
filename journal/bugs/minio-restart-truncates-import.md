# A restart of MinIO made an import omit objects

- **Found by:** a model-run tester.
- **Symptom:** `import` published 3,000 of 4,110 objects, and exited with 0.
- **Cause:** For a continuation token from before its restart, MinIO can return a
  [short final page](minio-listing-drops-versions-in-recover.md).
- **Fix:** An import repeats a listing of several pages, and imports its later keys, until one has none. Refusing at once would also
  refuse a prefix that has gained one object. Only a second restart that ends the repetition no later escapes this.
- **Cost:** One more listing for a prefix of 1,000 objects or more. A prefix that grows during five listings gives `conflict`.
- **Test:** test_import_completes_a_listing_that_ends_early.
