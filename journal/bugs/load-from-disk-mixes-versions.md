# One `load_from_disk` returned splits of two versions

- **Found by** a model-run test.
- **Symptom.** A version was published during the download of the train split, and the test split came from it. dask's
  `read_bytes` likewise applied one version's block offsets to the next.
- **Cause.** `datasets` opens each split by a new URL from `unstrip_protocol`, which had no number. dask calls `ukey`, which moves
  the view, after it has divided the files.
- **Fix.** An instance that one of these functions creates keeps its first version, and gives `datasets` URLs with that number.
  Other callers keep their spelling, which `rsync` and `dir://` need.
- **Cost.** A `DatasetDict` is downloaded to a new temporary directory for each version that a process loads.
- **Wrong guess.** `find_caller_variables` skips the nearest frames, so it missed the direct caller of `unstrip_protocol`.
- **Test.** `test_load_from_disk_reads_one_version` and `test_dask_divides_and_reads_one_version` in
  `test_fsspec_version_identity.py`. The second runs only where dask is installed.
