# A wrong clock failed every S3 request

- **Found by:** the chaos test ([fault-testing.md](../design/fault-testing.md)), whose clock jumps with MinIO were then reduced to 10
  minutes.
- **Symptom:** With a clock more than 15 minutes off, reads and publishes failed with `permission_denied`.
- **Cause:** Signatures carried the host's time. The credentials cache also compared expiration times with that clock, and
  withheld new credentials that seemed expired.
- **Fix:** `RequestTimeTooSkewed` is retryable, and its `Date` header sets the signing time, which then follows the monotonic
  clock. Other errors never set it, because a proxy's clock can be wrong too. Newly loaded credentials are sent even if they seem
  expired. The chaos test jumps by up to 400 days with MinIO again.
- **Cost:** One refused round of requests on each thread. While credentials seem expired, they are reloaded every second. TLS
  certificates are still checked against the host's clock.
- **Test:** `test_a_host_with_a_wrong_clock_publishes_and_reads`,
  `CredentialsCacheTest.TheStoreDecidesWhetherNewCredentialsHaveExpired`, and `./dev chaos --source minio --fault jump_clocks`.
