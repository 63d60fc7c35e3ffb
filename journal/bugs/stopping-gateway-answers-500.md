# A stopping gateway answered waiting requests with 500

- **Found by:** a model-run tester, with the strict history checker.
- **Symptom:** After SIGTERM, 652 of 800 requests that waited for the metadata service got 500, which the manual reserves for damaged data.
- **Cause:** Stopping cancels those waits, and `kCancelled` had no S3 status.
- **Fix:** It maps to 503.
- **Cost:** None.
- **Test:** `S3ErrorTest.ReportsAnInterruptedRequestAsUnavailable`.
