# A descriptor shortage failed reads from a directory source

- **Found by:** A model-run tester.
- **Symptom:** A process with few free descriptors got `io_error` once its cache nodes were gone.
- **Cause:** Each concurrent read opens a file, and `EMFILE` was not retryable.
- **Fix:** `EMFILE` and `ENFILE` are `overloaded` everywhere, so the source client lowers its concurrency and
  retries.
- **Cost:** Other operations report `overloaded` in place of `io_error` too.
- **Test:** `test_descriptor_limit.py::test_reads_from_a_directory_source_wait_for_descriptors`.
