# `doctor` failed in a job's container

- **Found by:** a model-run tester, as a lead.
- **Symptom:** The flash check failed on a healthy host. This was reproduced with the same files, not on Kubernetes.
- **Cause:** The deployment's ConfigMap puts `node.toml` beside `client.toml`, but a job does not mount the flash directory.
- **Fix:** The check is skipped if the node runs, the directory is not visible, and `--node-config` is absent.
- **Cost:** Only `--node-config` reports a directory that was removed under a running node.
- **Test:** `test_doctor.py::test_flash_that_is_too_small_or_absent_fails`.
