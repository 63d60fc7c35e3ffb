# `mark-complete` did nothing after a checkpoint, and failed beside a log

- **Found by:** A model-run tester of the fixes of retention.
- **Symptom:** A job saved an array, stored `last.ckpt` and marked the dataset. After two killed saves, retention had deleted that array and kept the run's first.
  Beside a process that appended to a log, 4 of 20 marks gave `conflict`, which the previous fix had introduced.
- **Cause:** The client returned at once for a complete `latest`, but a checkpoint of fsspec is not whole, so no mark was recorded. The service refuses a mark after any other commit.
- **Fix:** The client also marks a complete version that a transaction or `mv` has stored, and retention counts the two as one save. After a conflict with only appends, it marks the last of them.
- **Regression:** Retention first merged a mark only with its direct parent, so an append between them made `--keep 2` keep one checkpoint. It now looks through appends.
- **Rejected:** Telling the client whether a version is whole, which needs a public field for one caller. A complete commit of a program's own draft with a base therefore still gets no mark.
- **Cost:** One more version for each such mark.
- **Tests:** `test_mark_after_a_checkpoint_protects_its_save`, `test_marks_succeed_beside_appends`.
