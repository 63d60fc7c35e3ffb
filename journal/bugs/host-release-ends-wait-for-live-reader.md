# `pin release --host` ended the wait for a live reader

- **Found by:** a model-run test.
- **Symptom:** After a recovery, the guarded form of the command succeeded for a host with a paused reader, and `gc` freed that reader's version.
- **Cause:** For an awaited host the request named sessions and no pin groups, and both proofs examined only groups.
- **Fix:** The service describes each awaited session as a group, so ending a wait needs the same proof as releasing a pin. Only `--awaited` needs none.
- **Rejected:** Refusing every awaited host without `--awaited`. It would break the documented release of a lost node.
- **Cost:** The plain form gives `conflict` for `unknown-holders`, for a running node, for a client on another machine, for `absence_timeout` after a recovery, and against an earlier release's metadata node.
- **Tests:** `HostReleaseEndsOnlyTheWaitForProcessesThatHaveExited`, `NodeThatAlsoLostItsStateStaysAwaited`, `LostPinOfAPartitionedClientWithoutANodeKeepsItsVersion`.
