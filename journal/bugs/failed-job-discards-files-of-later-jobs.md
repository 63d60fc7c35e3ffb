# A failed job discarded the files of later jobs

- **Found by** a model-run tester.
- **Symptom.** Jobs that completion callbacks submitted raised an earlier job's error from `close`, if their files were
  already open.
- **Cause.** A task inherits its submitter's exception for every open file, and passes it on.
- **Fix.** A task that enters `with` on an unwritten file, and writes it, ignores the errors that it has inherited from a
  completion callback. The text file of `open` flushes at `with`, which shows whether it is unwritten.
- **No exact rule exists without `with`.** A job's `file.write(data); file.close()` equals the `close` of a wrapper that has buffered
  the failed job's prefix: the file sees one write and a `close` from a task of that callback. The same holds for `with` on a wrapper
  that the program has made. Committing both, as e71df29 did, replaces a file with a prefix, so both raise.
- **Cost.** A cleanup task that such a callback submits commits an unwritten file if it writes it in `with`.
- **Test.** `test_job_after_a_failed_job_commits_its_file` and `test_cleanup_after_a_failed_job_discards_the_file` in
  `test_fsspec_failures.py`. The two programs are `test_wrapper_with_the_prefix_of_a_failed_job_is_discarded` and
  `test_job_after_a_failed_job_commits_without_a_block`, which is expected to fail.

**Closed.** [Only the opener commits a file](../design/file-commits.md). A job inherits no exception, and must open its file itself.
