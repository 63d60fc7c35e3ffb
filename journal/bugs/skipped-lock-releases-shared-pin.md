# A skipped line of /proc/locks released a shared pin

- **Found by:** A model-run review of [shared-pins.md](../design/shared-pins.md), which admitted the race.
- **Symptom:** In a simulation whose listing skips one marker, the pin ends with its original process while a
  copy reads.
- **Cause:** `/proc/locks` is read page by page, and one listing replaced all that the node knew.
- **Fix:** A marker is an open file description lock on an eventfd. All eventfds of a kernel share one inode,
  so `F_OFD_GETLK` tests for a marker atomically, from any namespace. The node does so before each release,
  after a probe has shown that the test works.
- **Cost:** Such a lock would survive `fork`, so its descriptor is closed in the child. The node still lists
  `/proc/locks` for clients of the previous release, which keep the race.
- **Test:** `SharedPinTest.CopyOutlivesAListingThatSkipsItsMarker`,
  `SystemProcessTableTest.MarkerLastsUntilItsLastHolderAndIsNotInherited`.
- **Rejected:** More passes only lower the probability. An abstract socket is invisible from another network
  namespace.
