# One connection reset delayed the refusal of a certificate

- **Found by:** a model-run tester. It was a regression of 399a1c5.
- **Symptom:** With an expired certificate and a request of 20,000 writer names, 5 to 20% of the commits gave `unavailable` after
  `metadata_timeout`, instead of `permission_denied` at once. An injected reset did the same to a listing.
- **Cause:** In TLS 1.3 a client sends its request before the server has checked its certificate. If it sees the server's reset and not the alert,
  the attempt may have taken effect, and no later refusal was final.
- **Fix:** A read-only call has no effect, so only its latest attempt at each address counts.
- **Cost:** A call that changes state keeps the delay. The client cannot tell that reset from the crash of a server that has applied the request,
  so a final error could be wrong. The manual says so. Reading a pending alert after a failed write was not tried: it would make the delay rarer,
  but a reset can also replace the alert.
- **Test:** `test_reset_before_a_refusal_does_not_delay_a_listing`.
