# Two clusters that first start on one empty source can both fail

- **Found by:** simulation seed 8208122 at cd66f999, one of 10,000. **Open.**
- **Symptom:** A second cluster started 11 ms into the first one's initialization. Neither ever served, and `recover` refused: endpoint 1 "lacks the identity record" of the cluster that the first endpoint names.
- **Probable cause:** The endpoints' identity records are separate writes, so each cluster can win one. That was read from the log, and not traced.
- **Harm:** None to data: no publish was acknowledged, and the refusal is the one that protects another cluster's endpoint.
- **Remedy:** Give each cluster its own source, and start again with empty endpoints and an empty etcd.
- **Test:** None besides the seed, whose trace changes with the code.
