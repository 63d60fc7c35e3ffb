# A checkpoint with a base left unchanged files uncached

- **Found by:** a model-run tester.
- **Symptom:** After `publish --checkpoint --base latest`, `warm --check` showed half of the bytes.
- **Cause:** Only uploads filled the caches, and a file that equals the base's is not uploaded.
- **Fix:** The writer [reads reused bytes](publish-base-reuses-damaged-blob.md) anyway, and fills the caches with them.
- **Rejected:** Asking the owners to load them. It worked, but bypassed the checkpoint pool, and would read the source twice.
- **Cost:** They are sent to their owners.
- **Test:** `test_publish.py::test_checkpoint_caches_the_files_that_it_reuses`.
