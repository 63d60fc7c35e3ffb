# A text file had no byte order mark, or two

- **Found by** a model-run tester.
- **Symptom.** `to_csv(URL, encoding="utf-16")` wrote no mark, so `read_csv` failed. An append with `utf-8-sig` put a second one before
  its first value.
- **Cause.** `io.TextIOWrapper` reads the position only of a seekable file. pandas and `fsspec.open` create that wrapper themselves.
- **Fix.** `seekable` is true once, directly after `readable` and `writable`, which is the order of that constructor's calls.
- **Rejected.** Always claiming to be seekable: a writer that can also stream would then seek, and fail.
- **Cost.** Another caller with that order gets true too, and `UnsupportedOperation` from `seek`. An append with `compression` starts
  at position 0, as with `gzip.open`.
- **Test.** `test_text_has_one_byte_order_mark` in `test_fsspec_writes.py`.
