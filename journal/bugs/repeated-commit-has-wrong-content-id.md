# A commit that was repeated after its version's collection returned a wrong `content_id`

- **Found by** a model-run tester, whose strict history checker saw two descriptions of one version number.
- **Symptom.** The reply had the right number, but the same `content_id` for every collected version, although equal ids promise equal content.
- **Cause.** Collection clears the manifest root, and the reply hashed the empty string.
- **Fix.** The reply for a version without a root has an empty `content_id`.
- **Cost.** That reply does not identify the content, which no longer exists.
- **Test.** `test_repeated_commit_of_a_collected_version_has_no_other_content_id` in `test_repeated_commit.py`.
