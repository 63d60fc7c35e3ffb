# A `.npy` shard of another dtype gave wrong tokens

**Found by:** a model-run tester.

**Symptom:** One uint32 shard among 64 was read as uint16 for a whole epoch.

**Cause:** Only 32 headers are inspected at the start. The later check needed a window within the first 128 bytes, which a correct
`header_size` excludes.

**Fix:** A process inspects an object's header before it delivers any window of it, if the key ends in `.npy` or one of the 32 had
that format. Other objects are inspected with their first window.

**Cost:** One more small read for each such object and worker, which is not announced.

**Test:** `test_no_window_of_a_shard_with_another_dtype_is_delivered` in tests/python/test_datasets.py.

**Rejected:** Checking only with the first window. In a shuffled epoch half of the shard's windows precede it.
