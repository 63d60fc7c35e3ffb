# A 3cccc37 job's fsspec writes failed after the metadata nodes' upgrade

- **Found by:** a model-run tester.
- **Cause:** Its commit method was removed.
- **Fix:** Method 31 is served, with an absent `is_partial` as false.
- **Cost:** One alias.
- **Tests:** ServesTheCommitMethodOfAnEarlierClient.
