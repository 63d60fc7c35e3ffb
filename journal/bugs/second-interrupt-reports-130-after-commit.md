# A second SIGINT gave exit code 130 for a commit that took effect

- **Found by:** a model-run tester.
- **Symptom:** Ctrl-C was pressed twice during a slow commit. The shell reported 130, which means that nothing was published, and the version became
  `latest`. `rollback` did so after one signal.
- **Cause:** The second signal had its default action. `rollback` reported the cancellation of its commit call as an ordinary interruption.
- **Fix:** Once a commit may have started, a repeated signal prints that the outcome is unknown and exits with 75. An interrupted `rollback` does too.
- **Cost:** `rollback` is one library call, so it gives 75 even if it was interrupted before its commit.
- **Test:** `test_interrupt_during_a_commit_reports_an_unknown_outcome`.
