# An owner could not release its named pin without the read permission

- **Found by:** A model-run tester.
- **Symptom:** After a change of grants, `pin release` gave `permission_denied`, and the pin held its version until an
  administrator released it.
- **Cause:** The release first looks up the pin's id, which needed `read`.
- **Fix:** A lookup by name returns the caller's own named pin regardless of grants.
- **Cost:** One more call if no pin is found, which tells a refusal from an absence.
- **Test:** `test_owner_releases_its_pin_after_losing_the_read_permission` in `test_grants.py`.
