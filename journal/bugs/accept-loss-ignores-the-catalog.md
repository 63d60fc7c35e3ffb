# `--accept-loss` ignored the lost records that only the catalog named

- **Found by:** a model-run test.
- **Symptom:** A backup lacked a pin and its index entry, and had the deletion of its version. `recover` named the pin, `--accept-loss` protected nothing, and the adoption freed the version. A lost `--keep all` likewise restored the earlier retention.
- **Cause:** The merge learned of lost records only from the index.
- **Fix:** Before it erases the catalog, the recovery indexes each acknowledged record that the source lacks. A plain `recover` also refuses a source that has a deletion and lacks a pin of that version, even without the catalog's watermark.
- **Rejected:** Passing the paths to the merge in memory. The repetition of an interrupted recovery has no catalog.
- **Cost:** `--accept-loss` on an earlier backup pins more versions and resets more retentions, because the later changes count as lost.
- **Tests:** `CatalogNamesTheLostRecordsThatTheIndexLacks`, `DeletionWithoutItsPinIsNoEarlierStateOfTheSource`.
