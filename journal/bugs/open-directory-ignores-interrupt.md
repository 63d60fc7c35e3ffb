# Ctrl-C did not end `open_directory` while the source was down

- **Found by** a model-run test.
- **Symptom.** The process stayed blocked after SIGINT until the source returned.
- **Cause.** The exception left an executor's block, which joins threads that were waiting for reads.
- **Fix.** The calling thread starts the reads and waits for them. The threads only write files.
- **Cost.** Up to 17 batches of about 8 MiB are in memory instead of 8, and each piece is a separate call.
- **Test.** `test_interrupt_ends_a_download_while_the_source_is_down`.
