# A damaged TLS record header gave `permission_denied`

- **Found by:** a model-run tester.
- **Symptom:** One flipped bit in a record's length failed a read without a retry, and a commit that had taken effect reported `permission_denied`.
- **Cause:** `TlsSession::MakeTlsError` listed three transient reasons, and took every other one for a refusal of credentials.
- **Fix:** After the handshake, only an alert that refuses a certificate or the TLS parameters is final. Every other error is retryable.
- **Rejected:** A list of the handshake's refusals: see [its regression](unlisted-tls-refusal-hangs-reads.md).
- **Cost:** Damage to a handshake can still look like a refusal. No request has been sent on that connection.
- **Test:** `test_damaged_record_header_fails_no_read`.
