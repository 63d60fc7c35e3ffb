# Requests for `latest` blocked open versions in a metadata outage

- **Found by:** a model-run tester.
- **Symptom:** With the metadata nodes down and 64 clients retrying `latest`, listings and first reads of a pinned version timed
  out.
- **Cause:** Each such request held one of a thread's 32 workers until its timeout, also after its client had left.
- **Fix:** Requests that can need the metadata service share 20 of the workers, and get 503 after waiting 30 s for one.
- **Cost:** At most 20 concurrent requests for `latest` on each thread, instead of 32.
- **Test:** `test_protocol.py::test_open_version_is_served_while_other_requests_wait_for_metadata`.
