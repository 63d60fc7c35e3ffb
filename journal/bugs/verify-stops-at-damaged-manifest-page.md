# `verify` stopped at a damaged manifest page

- **Found by:** a model-run tester, as a lead.
- **Symptom:** It exited with 6 but listed no key, not even of other damaged objects.
- **Cause:** The listing failed at the page, and its error replaced the report.
- **Fix:** After such an error the verifier walks the tree itself. It reports the page's key range and object count, which its
  parent has, and continues.
- **Cost:** None for an intact manifest. A `KEY` that itself lies in the damaged page still gives only the error.
- **Test:** `test_read.py::test_verify_continues_after_a_damaged_manifest_page`.
