# `recover --accept-loss` reused the number of the omitted version

- **Found by:** a model-run tester.
- **Symptom:** After the loss of etcd and of the newest commit record, the next publish got that record's number.
- **Cause:** With the flag, the recovery did not read the record index.
- **Fix:** It reserves the highest indexed number of each dataset, also from the index of the next epoch, whose record may be lost.
- **Cost:** Two listings.
- **Test:** `test_accept_loss_omits_only_the_missing_record` in `test_partial_restore.py`.
- **Resolved:** [A recovery starts an unused range of numbers](../design/recovery-number-ranges.md), so it needs no evidence of the lost ones.
