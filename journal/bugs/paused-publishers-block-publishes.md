# Paused publishers blocked other publishes

- **Found by:** a model-run tester.
- **Symptom:** With `max_pending_requests = 64` and 12 paused publishers, a publish exited with 75.
- **Cause:** An upload that waited for its client kept its slot for any time.
- **Fix:** Once a write has been refused, an upload whose connection has been silent for 10 s ends with `overloaded`. An HTTP upload that
  has sent no byte of its body has 0.5 s.
- **Rejected:** Not counting the uploads that wait. Healthy uploads mostly wait for the network, so their number would have no
  bound, and they would take the slots of reads.
- **Cost:** A resumed publisher sends the interrupted blobs again.
- **Test:** `test_shared_source.py::test_stalled_uploads_do_not_block_a_publish` and
  `test_paused_publisher_yields_its_slot_and_resumes`.
