# The cleanup of uploads deleted files outside the source

- **Found by:** a model-run tester.
- **Symptom:** With `.tidepool-uploads` replaced by a link, a restart deleted old files of the link's target.
- **Cause:** The removal of abandoned uploads followed the link.
- **Fix:** It removes as collection does, without following a link below the root.
- **Cost:** None.
- **Test:** `test_shared_source.py::test_upload_cleanup_follows_no_link`.
