# The gzip file of `OpenFile.open` lacked `flush(mode)`, `seek` and `name`

- **Found by** a model-run tester.
- **Symptom.** These raised on the file of `fsspec.open(URL, "wb", compression="gzip").open()`.
- **Cause.** So that its `close` commits, that file is a `WritableFile`, which forwarded only `write` to the compressor.
- **Fix.** A subclass forwards all three, for this call only. In text mode, it is the `buffer`.
- **Cost.** A failed `seek`, such as a backward one, discards the file, and its `close` raises.
- **Test.** `test_compressor_of_an_open_file_supports_flush_mode_and_forward_seek` and
  `test_compressor_of_an_open_text_file_supports_name_and_flush_mode` in `test_fsspec_wrapped_writes.py`.
