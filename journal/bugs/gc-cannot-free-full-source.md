# With thousands of deleted versions, `gc` filled the reserve and freed nothing

- **Found by:** a model-run tester.
- **Cause:** It wrote every record before the first deletion.
- **Fix:** On a full source, each record replaces the version's superseded commit record, and the sweep covers whatever got a
  record. Fixed batches would repeat the marking, and need free space.
- **Cost:** One retry timeout before the fallback.
- **Tests:** FreesASourceThatHasNoSpaceForAnotherRecord.
