# An election during an outage of the source stops opens

- **Found by:** a model-run test, which ran the suites while it paused etcd's leader for 1.3 s every 4 to 12 s.
- **Symptom:** `test_cached_object_is_served_while_other_requests_wait_for_the_source` got an S3 error after 30 s. It had failed once before, without a log.
  Nine other tests also open a version while the source is stopped.
- **Cause:** An election starts a generation, and a dataset's next request then waits for its [comparison with the source](../design/catalog.md).
  A local cluster's election timeout is 500 ms, so a stalled disk causes one.
- **Status:** Open in the product, where it costs availability only. The comparison cannot simply be dropped, because one member on an old disk can decide an election.
  It could be omitted if every member is the process that had caught up before the election. That was not tried, and it does not help while a member is down.
- **Fix of the tests:** Their subject is an outage of the source alone, so `start_without_elections` gives them one etcd member. Their assertions and timeouts are unchanged.
- **Failed attempt:** Removing two members from a running cluster. The metadata nodes still listed three endpoints, so pin rounds failed, and one open timed out after an election during the removal.
- **Test:** `test_open_by_number_continues_after_an_election`, an expected failure.
