# `recover` failed on the corrupt roster of a later endpoint

- **Found by:** a model-run tester, in [an earlier fix](corrupt-roster-blocks-recovery.md).
- **Cause:** The error advised `recover`, which repaired only the first endpoint's roster.
- **Fix:** It repairs that of every endpoint before it posts its takeover request.
- **Cost:** None.
- **Test:** RecoveryReplacesTheCorruptRosterOfAnyEndpoint.
