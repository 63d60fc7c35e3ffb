# `mark-complete` marked a later version, or one version several times

- **Found by** a model-run test.
- **Symptom.** A paused call marked its successor's unfinished save, and retention deleted the whole copy. When every rank called it, the
  duplicates displaced real saves.
- **Cause.** The mark was an empty commit on `latest`, which expected nothing and was rebased on any version.
- **Fix.** The service refuses an empty commit with `is_partial=False` unless the draft's expected version is still the newest. It compares
  versions, because an expectation compares objects and would admit a second mark. The client checks that its draft began at the version
  that it read, and after a conflict returns a concurrent mark of the same content.
- **Cost.** Any other commit during the call, even of a log, gives `conflict`. The call opens `latest` once more.
- **Tests.** `SecondMarkOfOneVersionConflicts`, `test_concurrent_marks_publish_one_version` and
  `test_delayed_mark_does_not_complete_a_later_save`.
