# A pending save hid the version of its draft name

**Found by** a model-run tester.

**Symptom.** During an upload, `exists("model@last/.metadata")` was false in the saving process.

**Cause.** A URL with a draft name shows the process's open draft, and the writer's internal drafts were registered like
any other.

**Fix.** The writer's client does not register its drafts.

**Cost.** None.

**Test.** `test_pending_save_does_not_hide_the_version_of_its_name`.
