# Announcements called `locate_sample` from a second thread

**Found by:** the model-run tester `loader`.

**Symptom:** A subclass that seeks in an index file got a few other documents among 20,000.

**Cause:** The announcing thread and the training thread shared the file's position.

**Fix:** Without workers, a dataset with its own `locate_sample` announces in the training thread, as PyTorch would call it. With
workers, a lock orders the calls within a process, and a fork waits for it.

**Cost:** Such a dataset's announcements count as waiting time if it has no workers.

**Test:** `test_loader_without_workers_calls_a_subclass_from_one_thread`, `test_calls_of_locate_sample_do_not_overlap` in
tests/python/test_loader_calls.py.

**Rejected:** The lock alone, which leaves `decode_sample` and thread-bound objects exposed.
