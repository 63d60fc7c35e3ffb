# A listed URL lost an update in a worker process

- **Found by** a model-run tester.
- **Symptom.** A spawned worker read a listed URL and erased a change made since the listing.
- **Cause.** The pickle omitted that the number came from `latest`.
- **Fix.** It includes that.
- **Cost.** None.
- **Test.** `test_listed_url_in_worker_process_hides_no_change` in `test_fsspec_read_tracking.py`.
