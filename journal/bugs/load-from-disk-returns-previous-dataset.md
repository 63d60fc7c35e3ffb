# A second load returned the first one's rows

- **Found by** a model-run tester.
- **Symptom.** `load_from_disk` ignored a new save in the same process.
- **Cause.** `datasets` reuses one local directory for a URL, and the second download nests in it.
- **Fix.** A second download of different content is refused. Replacing the files would change the first dataset in its workers.
- **Cost.** That refusal.
- **Test.** `test_second_load_from_disk_returns_no_stale_rows` in `test_fsspec_versions.py`.
