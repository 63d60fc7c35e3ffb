# One deep key stopped collection

- **Found by:** A model-run tester.
- **Symptom:** After one PUT with 40 path segments, `gc` failed for the whole cluster.
- **Cause:** A listing failed beyond 32 levels, which writes did not check.
- **Fix:** Publishers can create only blob names, and a listing of blobs skips what is too deep to be one.
- **Cost:** Such files are never collected.
- **Test:** `BlobDirectoryTest.ListingContinuesAfterADeeplyNestedDirectory`.
