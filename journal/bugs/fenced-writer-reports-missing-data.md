# A fenced writer reported missing data

- **Found by:** a model-run tester.
- **Symptom:** After a collection, a fenced writer's commit gave `not_found`, and its directory upload
  `malformed_data`.
- **Cause:** It read its own pages or its base, which were freed, before it asked the metadata service.
- **Fix:** After either error, a writer asks whether its attempt is still open, and otherwise reports that
  `conflict`.
- **Cost:** One request for each such error, of at most 5 s.
- **Test:** `test_conflicts.py::test_fenced_writer_gets_a_conflict_after_its_pages_are_collected`.
