# `doctor` failed in a job's container

- **Found by:** a model-run tester, as a lead.
- **Symptom:** The flash check failed on a healthy host. This was reproduced with the same files, not on Kubernetes.
- **Cause:** The deployment's ConfigMap puts `node.toml` beside `client.toml`, but a job does not mount the flash directory.
- **Fix:** The check is skipped if the node runs, the directory is not visible, and `--node-config` is absent, unless the node
  is known to be in the same mount namespace.
- **Failed attempt:** Without that exception, `doctor` passed on a host whose directory was removed under the running node.
- **Cost:** In a container, or without access to the node's `/proc` entry, only `--node-config` reports such a directory.
- **Test:** `test_doctor.py::test_flash_that_is_too_small_or_absent_fails`.
