# Publishes failed after the late restore of a lost endpoint

- **Found by:** a model-run tester, in [an earlier fix](restored-endpoint-blocks-collection.md).
- **Cause:** The restored roster named an earlier epoch as the owner, which counted as a takeover.
- **Fix:** A metadata node claims an endpoint that has its current stamp and names one of its own earlier epochs. A real takeover
  always begins a new epoch.
- **Cost:** Changes wait for the next poll of that roster, about 1 s.
- **Test:** LostEndpointTest.
