# After a move of the source and a loss of etcd, a paused reader's version was freed

- **Found by:** a model-run tester.
- **Cause:** A roster write advances no stamp, so a copy without it passes as current.
- **Fix:** A starting metadata node adds the sessions of the catalog's pins to the roster. Stamping roster writes would
  instead refuse a valid copy.
- **Cost:** One scan of the pins at each start.
- **Tests:** HolderThatACopiedRosterOmitsIsAddedAgain.
