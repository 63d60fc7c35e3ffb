# A worker that was forked during a save hung

- **Found by:** a model-run tester.
- **Symptom:** With TLS and an S3 source, 3 of 94 jobs with a background save had a worker that never returned.
- **Cause:** The first S3 request builds the AWS provider chain, which parses the system's certificates under OpenSSL's locks.
- **Fix:** The whole load of credentials holds [the guard](forked-child-deadlocks-in-openssl.md), which covers the provider's
  own threads.
- **Cost:** A fork waits for a load in progress. After 30 s it proceeds, since a provider can itself depend on the fork.
- **Test:** `ForkTest.ForkWaitsForAThreadInsideOpenSsl` covers the guard.
