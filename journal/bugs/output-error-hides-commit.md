# An interrupted pipeline exited with 130 after its commit

- **Found by:** a model-run test.
- **Symptom:** Ctrl-C on `tidepool publish ... | tee LOG` gave exit code 130, which means that nothing was published, and the version was `latest`.
- **Cause:** The signal also ended `tee`. Printing the version failed with `EPIPE`, and that error became the command's. A closed pipe without a signal
  gave 141, and a full disk 1, likewise after the commit. An interrupted `mark-complete` gave 130 whatever its outcome.
- **Fix:** A command whose commit has succeeded exits with 0, and reports an output error on standard error. `mark-complete` marks the start of its
  commit, as `rollback` does.
- **Cost:** A script can get exit code 0 with empty output.
- **Test:** `test_publish.py::test_output_error_after_a_commit_gives_exit_code_zero`. It needs no signal, since the signal only selected 130 over 141.
