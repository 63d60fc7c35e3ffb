# A release for one version ended another version's pin

- **Found by:** A model-run tester.
- **Symptom:** A pin moved from version 1 to 2 during `pin release tokens@1 run-42`, which released the new pin and reported the
  old one.
- **Cause:** The command checked the version in one listing, and the client took the id from a second.
- **Fix:** One lookup gives the version and the id.
- **Cost:** None.
- **Test:** `PinTest.ReleaseForOneVersionSparesAPinThatHasMoved`. It calls the new method, so only the tester's script was seen to
  fail without the fix.
