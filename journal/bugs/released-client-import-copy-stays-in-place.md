# The previous release's `import --copy` still stayed in place

- **Found by:** a model-run tester.
- **Symptom:** Against upgraded metadata nodes, its repetition of an import in place succeeded and kept the
  originals.
- **Cause:** That client sends no hash of its originals, and two absent hashes compared equal.
- **Fix:** If either hash is absent, the service compares the originals in the two manifests.
- **Cost:** It reads both fragments, once for each such repetition.
- **Test:** `LateRequestTest.FinishWithoutAHashCannotReplaceOriginalsByCopies`.
