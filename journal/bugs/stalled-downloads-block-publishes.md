# Slow downloads blocked every publish

- **Found by:** A model-run tester.
- **Symptom:** A reader held a quarter of `max_pending_requests` with downloads that it read slowly, and
  publishes failed on an idle server.
- **Cause:** Writes were admitted by the count of all pending requests.
- **Fix:** Responses that wait for their client do not count against writes.
- **Cost:** Pending requests can exceed the limit by a quarter.
- **Test:** `test_source_server.py::test_downloads_that_wait_for_their_clients_block_no_upload`.
- **Rejected:** Slots reserved for writes also admitted publishes in a real overload, which two tests forbid.
