# A reader thread blocks the only writer

- **Found by** a model-run tester.
- **Symptom.** While a thread polls a file by URL, the only writer's saves by URL begin to fail, and keep failing.
- **Cause.** A read that overlaps a commit is recorded after it. The next read differs, and only a write could end the two.
- **Fix.** A caller may replace the content that it wrote itself, whatever others have read. That costs 40 bytes for each written file.
- **Test.** `test_reader_thread_does_not_block_the_only_writer` in `test_fsspec_read_tracking.py`.
