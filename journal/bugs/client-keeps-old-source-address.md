# A running job never reached a moved endpoint

- **Found by:** a model-run tester.
- **Cause:** Only the first location was used.
- **Fix:** Each plan and draft redirects the store, and a client whose source requests are retried asks for the location.
- **Cost:** One metadata request every 10 s from such a client. Messages keep the first address.
- **Tests:** test_running_client_follows_a_moved_endpoint.
