# A full source lost the reserve that `delete` and `gc` need

- **Found by:** a model-run tester, in three ways.
- **Symptom:** `delete` exited with 75 at every attempt, and `gc` freed nothing.
- **Causes and fixes:**

  | Cause | Fix |
  |---|---|
  | The reserve counted only bytes, and small versions exhausted the inodes | Each of the last 1,024 inodes counts as 16 KiB of free space |
  | Each refused publish wrote a permanent record of its abort, 4 KiB at a time | That record is empty, and leaves an eighth of the reserve |
  | In a shared directory, each refused publish also created its attempt's directory | A draft does not begin there while blobs are refused |
  | A failed or killed publisher left temporary files in the reserve for an hour | A write that finds the disk full removes those that are idle for 3 s |

- **Rejected:** Refusing new drafts on every full source needs a probe of each endpoint, and misses the drafts that are already open.
- **A regression:** The first fix also kept that eighth from `gc`, which then could not free the very draft that had filled the disk. A
  model-run tester found that, and the attempts' directories. The record of a draft with blobs may now use the whole reserve.
- **Further regressions:** A model-run tester found that the refusal of drafts also prevented the fence of an attempt whose blobs
  filled the disk, and the removal of stalled uploads. A draft that fences another now begins, and the refusal removes those files.
  `gc` also reported 0 B if its stamp did not fit before the sweep. It now repeats that stamp afterwards.
- **Cost:** Blobs are refused below 1,024 free inodes, and aborts below 2 MiB or 128 inodes. On a full disk, a paused upload is repeated.
  Named pins can still use the whole reserve, because a pending one would block its dataset's deletions.
- **Tests:** `test_full_source.py`, `DraftRecordsLeaveSpaceForDeletions`, `OnlyADraftWithBlobsUsesTheLastSpaceOfTheSource`,
  `CollectionWithoutSpaceForItsStampReturnsItsReport`, `AbortOnAFullSourceIsRetryableAndItsRecordIsEmpty` and
  `FullDiskRemovesTheTemporaryFilesOfStalledUploads`.
