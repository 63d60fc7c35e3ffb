# A process pin that an operator had released returned after a restart of etcd

- **Found by:** a model-run tester.
- **Cause:** The holder's node did not know of the release, and registered the missing pin in the next pin round.
- **Fix:** A release from outside the pin's session leaves a key in the catalog, which prevents that. Letting the node drop a
  missing pin was rejected, because a rollback that no round has detected yet looks the same.
- **Cost:** One small key for each such release, until the next `recover`. A recovery registers a live holder's pin again.
- **Test:** PinThatAnOperatorHasReleasedIsNotRegisteredAgain.
