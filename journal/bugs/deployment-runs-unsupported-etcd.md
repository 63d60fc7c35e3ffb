# The deployment files ran an unsupported etcd

- **Found by:** a model-run review of `deploy/`.
- **Symptom:** The systemd unit, the image and the Kubernetes files started the bundled 3.4.16, which the manual excludes from
  production. Nothing reported it.
- **Cause:** The manual's requirement was added after those files.
- **Fix:** They name the etcd project's own release. Metadata nodes read each member's release from the metrics that they already
  fetch, `status` names an unsupported one, and `doctor` warns.
- **Rejected:** Failing `status`, or warning on loopback. Every `tidepool up` cluster would be unhealthy.
- **Cost:** Operators install etcd themselves. Neither Debian 12 nor conda-forge has a supported release, so none was run, and the
  changed files were not deployed.
- **Test:** `test_doctor.py::test_unsupported_etcd_release_is_named` and `EtcdVersionTest`.
