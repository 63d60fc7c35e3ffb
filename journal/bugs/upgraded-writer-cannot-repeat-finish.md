# An upgraded writer could not repeat its earlier finish

- **Found by:** a model-run tester, in the fix of repeated imports.
- **Symptom:** An unchanged command gave `conflict` if the previous release had run it first.
- **Cause:** The stored finish had no hash of its originals, so it matched no request.
- **Fix:** For such a finish, the service compares the originals in the two manifests.
- **Cost:** It reads both fragments, once for each repetition.
- **Test:** `LateRequestTest.StoredAttemptWithoutTokenOrHashIsRecognized`.
