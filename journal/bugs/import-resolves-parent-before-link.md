# `import` removed `..` before it resolved a link

- **Found by:** a model-run tester.
- **Symptom:** `import` and `publish` of `scripts/../data` stored different directories when `scripts` was a symbolic link.
- **Cause:** The command and `NormalizeStoreUrl` normalized the path lexically.
- **Fix:** `Draft::Import` uses the canonical path if the lexical one names another directory.
- **Rejected:** Always using the canonical path. An import root that is itself a link would no longer contain it.
- **Cost:** None.
- **Test:** `test_import.py::test_parent_component_follows_a_symbolic_link`.
