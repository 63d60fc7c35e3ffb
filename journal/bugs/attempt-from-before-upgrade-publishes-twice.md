# An attempt from before the upgrade can be published twice

- **Found by:** a model-run tester.
- **Symptom:** After the upgrade and `recover`, the repeated command made its old content `latest`.
- **Cause:** Versions of the previous release have no token. Only their drafts do, for 10 to 25 minutes after
  the commit.
- **Fix:** A metadata node saves such a draft's token in the source at the first start after the upgrade, and before an expiry or a
  recovery erases the draft.
- **Cost:** Tokens whose drafts the previous release has already erased are stored nowhere, so no fix can
  recognize them.
- **Test:** `LateRequestTest.StoredAttemptWithoutTokenOrHashIsRecognized`, and
  `test_released_attempt_tokens.py`, whose case with an erased draft is expected to fail.
- **Resolved by refusal:** An attempt that may repeat such a version gives `conflict`, and that test passes. See
  [unknown-attempt-tokens.md](../design/unknown-attempt-tokens.md).
