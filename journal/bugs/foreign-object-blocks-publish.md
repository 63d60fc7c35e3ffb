# One object blocked another team's publishes

- **Found by:** A model-run tester.
- **Symptom:** A publisher created files with the names of another dataset's shard directories at the source
  server, and every publish of that dataset failed.
- **Cause:** A publisher could create any key below `datasets/`.
- **Fix:** It may create only well-formed blob names, none of which is the directory of another.
- **Cost:** Other keys give 403. The role test's keys changed accordingly.
- **Test:** `test_source_server.py::test_certificates_and_roles`.
