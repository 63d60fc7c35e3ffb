# `preview` and `copy` waited for another thread's later writes

- **Found by:** a model-run tester.
- **Symptom:** A copy of one byte returned only when the other thread stopped writing.
- **Cause:** A flush waited until no upload was pending.
- **Fix:** It waits only for the uploads that began before it.
- **Cost:** None.
- **Test:** `BlobUploaderTest.FlushDoesNotWaitForLaterUploads`.
