# A job that resumes from an earlier version cannot save

- **Found by** a model-run tester.
- **Symptom.** After a read of `DATASET@1/model.pt`, a write of that file raises `ConflictError` without a concurrent writer.
- **Cause.** A numbered read is expected even if the file had changed before it. Only known checkpoint names are exempt.
- **Fix.** A read by number records [the latest number](fast-clock-loses-update-after-numbered-read.md). A later change passes if the file has the content that was read, the content that
  was the latest at that time, or the writer's own. A number that the program obtained from `latest` (a `Version` that it holds,
  or a listed URL) counts as the latest. This replaces the exemption by file suffix. Opening `latest` at each read
  was rejected: it adds a request and a pin to every read by number.
- **Cost.** Such a write lists the versions and opens one. The process's first commit does so for its last 1,024 reads, before its
  own retention deletes that version. If another writer's retention deletes it first, the write is refused. A number from any
  other source, such as a command line, does not protect changes from before the read.
- **Test.** `test_resume_conflicts_only_with_a_later_change` and `test_number_resolved_from_latest_hides_no_change` in
  `test_fsspec_read_tracking.py`.
