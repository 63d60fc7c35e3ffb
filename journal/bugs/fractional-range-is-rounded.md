# A fractional range was rounded

- **Found by:** a model-run tester.
- **Symptom:** `cat --range 1.5-3MiB` started at byte 2.
- **Cause:** Ranges used the parser of configured sizes, which rounds.
- **Fix:** Each bound must be a whole number of bytes. `1.5MiB` is one.
- **Cost:** Other ranges are refused.
- **Test:** `RangeArgumentTest.DistinguishesBadSyntaxFromRangesBeyondTheObject`.
