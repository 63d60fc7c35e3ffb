# A committer with an empty directory published without its files

- **Found by:** a model-run reading of [publish mistakes](../design/publish-mistakes.md), which admitted it.
- **Symptom:** `publish ./rank-0 --writer 0 --commit-writers 0,1` with an empty `rank-0` published a version with only rank 1's files.
- **Cause:** An empty directory was also the way to commit without adding objects, so every committer was exempt from the check.
- **Fix:** Only the writer `commit`, the name in the manual's example, is exempt. The refusal names it, and leaves the draft open.
- **Rejected:** A new flag, which would break the manual's example.
- **Cost:** A script whose empty committer has another name must rename it.
- **Test:** `test_publish_mistakes.py::test_only_the_writer_named_commit_may_add_nothing`.
