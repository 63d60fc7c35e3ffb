# A repeated read in a draft hid another thread's change

- **Found by** a model-run review of the events that end a read.
- **Symptom.** In a transaction or named draft, a thread read a file, another changed it, and the first read it again and wrote its earlier value.
- **Cause.** A draft kept only each caller's last read.
- **Fix.** A write expects its caller's first read, as outside a draft. A removal, and a zarr chunk, still expect the last.
  A model-run tester found that the first version missed an instance's read from before the transaction's first change, and that a loop around
  the whole draft never ended. The refusal in a second draft is now an `InvalidArgumentError`.
- **Cost.** Such a thread gets `ConflictError` even if its value is current, unless it reads and writes through one new instance.
- **Test.** `test_repeated_read_in_a_draft_hides_no_change`, `test_read_before_the_first_change_of_a_transaction_is_kept` and
  `test_loop_around_a_draft_with_two_reads_ends` in `test_fsspec_read_tracking.py`.
- **Closed.** Replaced by [one writer for each file](../design/fsspec-one-writer.md), with `test_repeated_read_in_a_draft_hides_no_change` and `test_loop_around_a_draft_with_two_writers_ends`.
