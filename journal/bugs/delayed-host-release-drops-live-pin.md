# A late duplicate of a host release dropped a later pin

- **Found by:** A model-run tester.
- **Symptom:** `pin release --host` succeeded by failover. Its first copy arrived 8 s later, and released the
  next job's pin.
- **Cause:** The request named only the host.
- **Fix:** A first call, which changes nothing, lists the pin groups, or the awaited sessions and their pin
  round. The release names these, and dismisses sessions only in that round.
- **Cost:** One more call, `kPrepareHostRelease`. The previous release's command is still served as before.
- **Test:** `LateDuplicateTest.HostReleaseSparesALaterPin`.
