# Collection waited for a client that exited just before etcd restarted

- **Found by:** a model-run tester.
- **Cause:** A session without a node stays active for 2 s after its last open, and nothing proves its exit.
- **Fix:** A client without pins ends its session when it is destroyed. The metadata node removes it from the roster, and
  repeats that in the background after a failure. Ending it with each last close was rejected, because each open of a loop would
  then write the roster twice. A client that is killed within those 2 s equals a paused one, and is still awaited.
- **Cost:** One request at the exit of a client that has opened without a node, for at most 0.5 s.
- **Tests:** test_collection_does_not_wait_for_an_exited_client, OnlyASessionWithoutPinsEnds.
