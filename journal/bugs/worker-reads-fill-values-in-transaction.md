# A worker read zeros from an uncommitted array

- **Found by** a model-run test.
- **Symptom.** A process pool summed an array that its submitter's transaction or named draft had written, and returned 0.
- **Cause.** Workers read published versions, and their tokens were checked only for changes. zarr takes a missing chunk for its
  fill value.
- **Fix.** A transaction appends the digests of its changed keys and their directories to an unlinked file, and a worker's read of
  one is refused. A named draft that a path has selected also gives workers a token, which refuses its name while the draft is
  open. A copy of the instance is never older than the draft's base, and resolves the version again after the commit. Refusing
  every read of the dataset was rejected, because workers read their inputs there.
- **Cost.** A transaction with changes holds a temporary file. A worker on another host, or of a transaction without space for
  that file, is refused every path of the dataset's `latest`. A process that gets neither a task nor an instance from the
  submitter still reads the published state.
- **Test.** The tests of workers and pickles in `test_fsspec_uncommitted_state.py`.
