# A damaged TLS record header gave `permission_denied`

- **Found by:** a model-run tester.
- **Symptom:** One flipped bit in a record's length failed a read without a retry, and a commit that had taken effect reported `permission_denied`.
- **Cause:** `TlsSession::MakeTlsError` listed three transient reasons, and took every other one for a refusal of credentials.
- **Fix:** It lists the refusals: a failed verification, a certificate alert, and a handshake with a peer that lacks a certificate, TLS or common
  parameters. Every other error is retryable.
- **Cost:** A permanent TLS error outside that list is reported after the retries, as `unavailable`. Damage to the version bytes of a handshake
  record still looks like a peer without TLS. No request has been sent on that connection.
- **Test:** `test_damaged_record_header_fails_no_read`.
