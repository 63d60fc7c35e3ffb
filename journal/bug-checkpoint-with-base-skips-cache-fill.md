# A checkpoint with a base left unchanged files uncached

- **Found by:** the model-run tester `gateway`.
- **Symptom:** After `publish --checkpoint --base latest`, `warm --check` showed half of the bytes.
- **Cause:** Only uploads filled the caches, and a file that equals the base's is not uploaded.
- **Fix:** A checkpoint asks the owners to load each object that it reuses. As with a fill, a failure is ignored, and a timeout
  ends further attempts.
- **Cost:** The publish waits for one source read of reused bytes that no cache has.
- **Test:** `test_publish.py::test_checkpoint_caches_the_files_that_it_reuses`.
