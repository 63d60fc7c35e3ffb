# The gateway answered 304 after a clock step

- **Found by:** a model-run tester.
- **Symptom:** After the metadata nodes' clock stepped back, `If-Modified-Since` on `latest` missed a change.
- **Cause:** Publication times came from the wall clock alone, and the gateway assumes that they increase.
- **Fix:** A version's time is at least 1 ms after the previous one's. The dataset's head keeps that time, and
  a recovery restores it.
- **Cost:** After a publish with a clock that is ahead, the dataset's times stay ahead until the real time
  passes them.
- **Test:** `RebaseTest.PublicationTimeIncreasesAfterAClockStep`.
