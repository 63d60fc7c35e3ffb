# A read never ended if the client refused the TLS parameters of an S3 endpoint

- **Found by:** a model-run tester. It was a regression of dad1125, and in no release.
- **Symptom:** With an endpoint that has legacy renegotiation or a short Diffie-Hellman key, `tidepool cat` logged the cause and retried for ever.
- **Cause:** `TlsSession::MakeTlsError` listed the refusals of a handshake, and the list lacked these reasons. Reads have no retry limit.
- **Fix:** The phase decides. A failed handshake is final, unless a record fails authentication or the peer reports an internal error.
- **Cost:** Other damage to a handshake gives `permission_denied`, as in earlier releases. No request has been sent on that connection.
- **Test:** `test_read_fails_if_the_tls_parameters_of_the_store_are_refused`.
