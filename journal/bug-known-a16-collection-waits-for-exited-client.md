# Collection waited for a client that exited just before etcd restarted

- **Found by:** the model-run tester `operator`.
- **Cause:** A session without a node stays active for 2 s after its last open, and nothing proves its exit.
- **Fix:** Open, and not attempted for lack of time. The client could end its session when it shuts down, for one roster
  write.
- **Cost:** None.
- **Tests:** test_collection_does_not_wait_for_an_exited_client (expected to fail).
