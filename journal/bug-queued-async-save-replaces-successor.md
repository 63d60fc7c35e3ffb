# A queued save replaced its successor's checkpoint

**Found by** the model-run tester `files`. The variant with a single delayed save was a lead of a model-run review.

**Symptom.** A paused job resumed with two pending saves. The second became `latest`, and retention deleted the
successor's checkpoint.

**Cause.** A commit detects changes since its draft began, and a save begins its draft only after staging, earlier saves
and a collective.

**Fix.** The coordinator lists the versions before it waits, and again once the draft exists. A complete version that is
new in the second listing, and that this process did not save, is a conflict. Because the first listing can be delayed
too, so is one whose publish time is after the call.

**Cost.** Two listings a save. If the host's clock is behind, a save that is called up to 10 s after another process's
commit can be refused.

**Test.** `test_queued_save_does_not_replace_another_jobs` and `test_save_whose_first_request_is_delayed_conflicts`.

One case remains, as an expected failure: a delay before the first listing, together with a wrong clock. The service then
receives the same requests as from a call after the successor's commit, which must succeed. These options were not built:

| Option | Drawback |
|---|---|
| Expect this process's previous save | A first save has none, and one rollback would refuse all later saves |
| Refuse whenever the first listing is late | A restarted job whose staging is slow could never save |
| Send the call's age, for the service to compare on its own clock | A protocol change, which still relies on the metadata nodes' clocks |
