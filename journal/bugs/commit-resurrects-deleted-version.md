# A commit brought back the keys of a deleted version

- **Found by:** a model-run tester.
- **Symptom:** A key left `latest` with its version's deletion, and returned with a concurrent commit on
  `latest`.
- **Cause:** The commit built on a version whose deletion was pending, and the deletion became final first.
- **Fix:** A commit never builds on such a version, and gets its number only once the changes that decide the
  newest version are final. A deletion that starts later becomes final with the commit or after it. The
  simulation and the chaos runs had no commit on `latest`, so each has a new workload of appends with its own
  checks.
- **Evidence:** On e71df29, all 8 seeds of `SerialOrderTest` fail, with deleted keys that return and tokens that
  publish twice. None shows a refused commit's change, which needs the forced order of its own test. With the
  fixes, seeds 0 to 149 pass.
- **Cost:** A commit may wait for a concurrent deletion's record.
- **Test:** `ConflictTest.CommitDoesNotBuildOnAVersionWhoseDeletionHasStarted`, `SerialOrderTest` and the
  chaos group `appends`.
