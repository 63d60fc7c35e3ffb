# Threads in one draft lose an update

- **Found by** the model-run tester `filesystem`.
- **Symptom.** Two threads read and rewrite one file in a transaction or named draft, and the later write erases the earlier one.
- **Cause.** A read is compared with the draft's base. The draft's own changes are checked only between `open` and `close`.
- **Status.** Open. Do not let another thread's write come between a read and its write.
- **Test.** `test_threads_in_one_draft_lose_no_update` in `test_fsspec_open_issues.py`, expected to fail.
