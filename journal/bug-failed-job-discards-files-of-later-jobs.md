# A failed job discarded the files of later jobs

- **Found by** the model-run tester `thooks`.
- **Symptom.** Jobs that completion callbacks submitted raised an earlier job's error from `close`, if their files were
  already open.
- **Cause.** A task inherits its submitter's exception for every open file, and passes it on.
- **Fix.** A task that enters `with` on an unwritten file, and writes it, ignores the errors that it has inherited from a
  completion callback. Text mode and a plain `close` are still open: a wrapper can hold a failed job's prefix, so its first
  write resembles that of a new job.
- **Cost.** A cleanup task that such a callback submits commits an unwritten file if it writes it in `with`.
- **Test.** `test_job_after_a_failed_job_commits_its_file` and `test_cleanup_after_a_failed_job_discards_the_file` in
  `test_fsspec_failures.py`.
