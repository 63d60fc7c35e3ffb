# `recover --accept-loss` applied the record that a lost one had superseded

- **Found by:** a model-run tester.
- **Symptom:** After the loss of the newest retention record, an earlier `--keep 1` deleted intact versions. After the loss of a release's record,
  two pins had one name, and `--pin` opened the released one's version. The loss of a deletion's record made that version visible again.
- **Cause:** The recovery used the last record that it found, although the index named a later one.
- **Fix:** A lost retention setting becomes `--keep all`, and a pin whose release is lost is renamed if another pin has its name. A version whose
  deletion is lost is still visible again, because [applying the index entry lost versions](accept-loss-applies-deletion-without-its-pin.md).
- **Rejected:** The setting in the catalog, which is usually lost too, and may be newer than a restored source.
- **Cost:** The operator sets the retention again. A record that is lost with its index entry is [not detected](recover-during-restore-loses-late-records.md).
- **Test:** `test_accept_loss_applies_no_superseded_record`.
