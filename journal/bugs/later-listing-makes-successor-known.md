# A later listing let an outdated job replace its successor's checkpoint

- **Found by:** A model-run test.
- **Symptom:** The outdated job's step became `latest`, and retention deleted the successor's. The job had found the dataset empty, or its load's
  listing had taken over 1 s, or its first save had stalled for less than 1 s. It could also end a manager that had no version.
- **Cause:** A process without a baseline listed the versions at its first save, and counted all as known. A timer decided whether a listing
  counted, and a load that found nothing recorded nothing.
- **Fix:** [No save lists](../design/checkpoint-conflicts.md#the-current-rule-no-save-lists). The first load fixes the baseline, and without one it is empty. The timer and its
  thread are gone. That thread had also kept an evaluator from exiting while the source was stopped.
- **Rejected:** See the design entry.
- **Cost:** A job that loads nothing needs `allow_replacement` for a used dataset. Rank 0's first load makes two more metadata requests, and
  during an outage that of an open, numbered `Version` first waits for `metadata_timeout`.
- **Test:** `test_job_that_loaded_nothing_replaces_no_checkpoint`, `test_empty_dataset_stays_the_baseline` and
  `test_baseline_is_that_of_the_readers_creation` in `test_checkpoints.py`.
