# `gc` deleted a user's file below `datasets/`

- **Found by:** a model-run tester.
- **Cause:** A directory of 32 hexadecimal digits sufficed for a blob.
- **Fix:** The file name must be a blob's too.
- **Cost:** None.
- **Tests:** KeepsAFileThatHasNoBlobName.
