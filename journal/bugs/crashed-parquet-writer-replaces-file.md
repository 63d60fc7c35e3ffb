# A crashed Parquet writer replaced its file

- **Found by** a model-run tester.
- **Symptom.** A job that raised before `close` left a valid file with 3,000 of 10,000 rows.
- **Cause.** The writer's finalizer closed our file when no exception was active.
- **Fix.** A `close` below a `__del__`, or during interpreter shutdown, discards and warns.
- **Cost.** A program that relies on a finalizer must call `close`.
- **Test.** `test_finalizer_of_a_writer_discards_its_file` and `test_crash_discards_a_native_stream` in `test_fsspec_failures.py`.
