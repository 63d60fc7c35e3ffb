# `recover --accept-loss` selected one of two diverged epochs

- **Found by:** a model-run tester.
- **Symptom:** A recovery skipped version numbers whose records were restored later. The new epoch confirmed a version, a pin or a retention setting, and its
  epoch record was then lost. `--accept-loss` used the previous epoch without a message, and `gc` freed the new or pinned version.
- **Cause:** The rule that selected an epoch counted only versions, and only one skipped number. Each selection loses something if both epochs have records of their own.
- **Fix:** The recovery is refused in that case, before it writes. The error names the record directory of each epoch, and the operator moves one out of the source.
- **Rejected:** Preferring the later epoch. It would free the versions that a backup lacks in that epoch because it overlapped the recovery.
- **Cost:** One manual step. The epochs are not merged. A deletion or release of an inherited record does not count as an epoch's own record.
- **Test:** `test_accept_loss_refuses_to_select_one_of_two_diverged_epochs`.
- **Resolved:** [A recovery merges epochs](../design/recovery-merges-epochs.md), and no longer selects one.
