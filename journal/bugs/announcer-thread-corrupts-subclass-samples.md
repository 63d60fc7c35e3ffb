# Announcements called `locate_sample` from a second thread

**Found by:** a model-run tester.

**Symptom:** A subclass that seeks in an index file got a few other documents among 20,000.

**Cause:** The announcing thread and the training thread shared the file's position.

**Fix:** The announcements of a dataset with its own `locate_sample` travel with the next batch request. Its reader, a worker or
the training thread, makes them, so the subclass runs only where PyTorch would call it.

**Cost:** They take the reader's time, and the next epoch's last announcements wait for its first batch. The built-in datasets are
unaffected.

**Test:** `test_loader_without_workers_calls_a_subclass_from_one_thread`, `test_workers_announce_the_samples_of_a_subclass` in
tests/python/test_loader_calls.py.

**Rejected:** A lock around `locate_sample`. The training process still shared the offset of a local index file with its
forked workers.
