# A paused reader requested an empty range from S3

- **Found by:** a model-run tester.
- **Symptom:** After a pause of 0.65 s, a read of an intact blob failed with `malformed_data` (status 416).
- **Cause:** A request ends a few suspensions after its last byte. In between, the transfer's monitor could cancel it to change
  the receive window, and the next request asked for the zero missing bytes.
- **Fix:** The monitor ends once the transfer has every byte, which also covers its two kinds of reissue.
- **Cost:** None.
- **Test:** `S3BackendTest.APausedReaderRequestsNoEmptyRange`. Its first version passed without the fix, because bodies of 32 KiB
  after a head latency of 10 ms did not make the link look slow.
