# DefaultStager changed the sign of conjugate views

**Found by:** a model-run lead, reproduced by the test below.

**Symptom:** With PyTorch's `DefaultStager`, the staged copy of a conjugate or negative view had other values, and the save
succeeded.

**Cause:** The stager copies the storage without the view's flags.

**Fix:** `require_default_stager_support` refuses both kinds of view.

**Cost:** Such a save must omit `async_stager`.

**Test:** `test_default_stager_is_refused_a_view_whose_sign_it_drops` in tests/python/test_checkpoint_equivalence.py.
