# The manual's remedy did not repair an import in place

- **Found by:** a model-run tester.
- **Symptom:** An original was lost and restored with `cp -a`, as the manual advised for damaged data. Its version stayed unreadable.
- **Cause:** A read is bound to the original's version id or inode number, and a restored copy has another.
- **Rejected:** Letting the block checksums decide after a mismatch. They are not cryptographic, and the manifest has no other digest, so they
  cannot prove that another object has the imported bytes. An equal size and modification time prove nothing either.
- **Fix:** The manual says that a restored original needs a new import. The refusal stays.
- **Cost:** The earlier version stays unreadable, so its pins and stored numbers must move to the new one.
- **Test:** `test_restored_original_is_readable_after_another_import` runs the remedy.
