# Requests that waited for the source blocked a gateway's cached reads

- **Found by:** a model-run tester.
- **Symptom:** With the source stopped, 20 requests for an uncached manifest made a cached object of another dataset give 503 through
  `latest`.
- **Cause:** A manifest lookup waits for the source without a timeout, and kept its worker and its metadata permit meanwhile.
- **Fix:** A lookup is interrupted after 0.5 s, and its request is repeated on one of 32 additional workers, which may wait for any time.
- **Rejected:** A thread for each waiting request only moves the limit. A timeout with 503 would fail reads from a saturated source.
- **Cost:** A manifest page that takes over 0.5 s can be requested twice.
- **Test:** `test_protocol.py::test_cached_object_is_served_while_other_requests_wait_for_the_source`.
