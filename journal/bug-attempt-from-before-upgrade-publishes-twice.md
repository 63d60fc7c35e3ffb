# An attempt from before the upgrade was published twice

- **Found by:** the model-run tester `publishing`.
- **Symptom:** After the upgrade and `recover`, the repeated command made its old content `latest`.
- **Cause:** Versions of the previous release have no token.
- **Fix:** A metadata node saves the tokens of their drafts in the source when it starts, and again before it
  erases them.
- **Cost:** Tokens whose drafts the previous release had already erased, 10 to 25 minutes after their commit,
  are stored nowhere and cannot be recognized.
- **Test:** `LateRequestTest.StoredAttemptWithoutTokenOrHashIsRecognized`.
