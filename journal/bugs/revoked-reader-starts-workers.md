# Workers opened a version after their grant was removed

- **Found by:** A model-run tester.
- **Symptom:** A new process opened a handle although a plain open was refused.
- **Cause:** The node shared the pin without the metadata service, which alone knows the grants.
- **Fix:** The synchronization marks the pins whose owner lacks the read permission, and the node shares none
  of them. Heartbeat replies carry a hash of the grants. After a change, the node synchronizes at once, and
  shares nothing until then.
- **Cost:** Two fields. A node that reaches no metadata node learns of no change.
- **Test:** `test_grants.py::test_worker_cannot_share_a_pin_after_the_loss_of_the_permission`.
