# A repeated read in a draft hid another thread's change

- **Found by** a model-run review of the events that end a read.
- **Symptom.** In a transaction or named draft, a thread read a file, another changed it, and the first read it again and wrote its earlier value.
- **Cause.** A draft kept only each caller's last read.
- **Fix.** A write expects its caller's first read, as outside a draft. A removal, and a zarr chunk, still expect the last.
- **Cost.** Such a thread gets `ConflictError` even if its value is current, unless it reads and writes through one new instance.
- **Test.** `test_repeated_read_in_a_draft_hides_no_change` in `test_fsspec_read_tracking.py`.
