# A full etcd refuses the deletions that would empty it (open)

- **Found by:** a model-run reading of [catalog growth](catalog-growth.md), which admitted it.
- **Symptom:** With live data above the quota, `tidepool delete` fails. Nothing is lost, and the error says to raise the quota, which works.
- **Cause:** A deletion is a transaction with a put, and etcd refuses those under a NOSPACE alarm.
- **Not fixed:** A deletion without a transaction could not conflict with a concurrent pin. New drafts are refused at 75% of the quota.
- **Test:** `test_etcd.py::test_version_can_be_deleted_from_a_full_catalog`, expected to fail.
