# An attempt from before the upgrade can be published twice

- **Found by:** the model-run tester `publishing`.
- **Symptom:** After the upgrade and `recover`, the repeated command made its old content `latest`.
- **Cause:** Versions of the previous release have no token. Only their drafts do, for 10 to 25 minutes after
  the commit.
- **Fix:** Partial. A metadata node saves such a draft's token in the source before it erases the draft. A
  recovery before that still loses it. Calling `SaveUsedTokens` when a node starts should cover this, and is
  untried.
- **Cost:** Tokens whose drafts the previous release has already erased are stored nowhere, so no fix can
  recognize them.
- **Test:** `LateRequestTest.StoredAttemptWithoutTokenOrHashIsRecognized`, and
  `test_released_attempt_tokens.py`, which is expected to fail.
