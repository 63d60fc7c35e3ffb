# The gateway's metrics were open and reported a false expiry

- **Found by:** A model-run tester.
- **Symptom:** In a cluster with credentials, the port needed no certificate, and the expiration metric was 0.
- **Cause:** It used the S3 listener's TLS context, which has no authority.
- **Fix:** It requires a certificate of the cluster. The metric needs no known authority.
- **Cost:** In such a cluster, `--metrics-listen` needs `--tls-certificate` or `--insecure`.
- **Test:** `test_server_roles.py::test_gateway_metrics_need_a_certificate_of_the_cluster`.
