# A new cluster initialized itself on another's second endpoint, and collected its blobs

- **Found by:** a model-run tester.
- **Cause:** A source without epochs counted as empty, and only first endpoints have epochs.
- **Fix:** Initialization also needs the absence of identities and blobs. An epoch is activated only on the disk of its
  predecessor.
- **Cost:** A refusal, and two listings at the first start.
- **Tests:** NewClusterRefusesAnEndpointOfAnotherCluster.
