# A repeated file read skipped buffered bytes

- **Found by:** a model-run tester.
- **Symptom:** A `read` of a file from `Version.open` raised during an outage. The same call then succeeded, and started 16,376
  bytes too late.
- **Cause:** `io.BufferedReader` consumes its buffer before it calls the raw reader, and loses those bytes if that call raises.
- **Fix:** Each method that can combine buffered and new bytes seeks back to its starting position on any exception. Iteration
  uses `readline`.
- **Cost:** One `tell` and two Python frames for each call, which shows only in reads of a few bytes. A wrapper with its own
  buffer, such as `TextIOWrapper`, can still drop what it had collected.
- **Test:** `test_interrupted_file_read_keeps_its_position` in `tests/python/test_blocking.py`.
