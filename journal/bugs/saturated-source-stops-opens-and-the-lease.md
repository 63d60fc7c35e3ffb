# A saturated source stopped opens, listings and the lease

- **Found by:** Two CI failures of `test_saturated_source_renews_the_lease`, and two model-run tests that isolated their causes.
- **Symptom:** While data reads saturated `tidepool source`, a metadata node that had to read a new pin session table lost its lease. After an etcd election,
  every open and listing timed out, also by number.
- **Cause:** Only requests for the pin session table had slots of their own. An election makes a node compare its catalog with the source's records and watermarks,
  and those requests were refused like data reads. An admitted read also waited for `read_rate` behind the 1 MiB that a data read had reserved, because a fair queue reorders only the requests that have no reservation yet.
- **Fix:** Every request for a key below `control/`, of any kind, is in one of two control jobs, which the server derives from the key. Each has 64 slots beyond the limit.
  Its bytes are charged to the rate without a wait, so the next transfers pay for them. The pin session table keeps its own job, so that a scan of all records cannot end the lease.
- **Rejected:** A second token bucket of the same rate for control requests. A table of a few MiB would again outlast the lease on a slow source.
- **Cost:** Up to 64 more pending requests. Control traffic alone can exceed a configured byte rate. Commit records no longer yield to reads, though blobs and manifests do.
- **Tests:** `BackpressureTest.DataReadsDelayNoControlRequest`, and `test_saturated_source_serves_opens_and_listings_after_an_election`, which times out without the fix.

## The old test depended on the bug

With the fix, `test_saturated_source_renews_the_lease` failed in its set-up, which waits for four pending requests. Its comment said that each of its eight clients is a job.
They were one job, `tokens@1`, which may hold only half of the slots. Sampled every 0.3 s on the old code, the count was 2 for 1 s, 3 for 3.5 s, and then 4: the other two were metadata nodes' requests that had got stuck.
Each client now opens with its own named pin, so data reads hold all four slots, as the test intended. Its limits, timeouts and assertions are unchanged.

## What remains

An S3 store or a directory has no queue that knows these requests. They go first only in the metadata node's own queues.
