# An application's own `Trainer.save_checkpoint` raised `AttributeError`

- **Found by:** A model-run test of an unreleased fix.
- **Symptom:** Every `fabric.save(URL)` from a method with that qualified name failed.
- **Cause:** The [search for a launcher](lightning-parent-cannot-replace-its-ranks-file.md) matched the caller by name, and read `self.strategy`.
- **Fix:** A save no longer assumes that such a caller is Lightning's class.
- **Cost:** None.
- **Test:** `test_application_trainer_class_saves`.
