# A repeated signal printed a command's error twice

- **Found by** the test suite under AddressSanitizer, in one run.
- **Symptom.** `rollback --json` exited with 75, but its stderr had two JSON documents.
- **Cause.** A signal that arrived after the command had reported its error made the handler report it again.
- **Fix.** One atomic variable selects whether the command or the handler reports the error.
- **Cost.** Once a command has reported the error of its commit, a repeated signal does not end the process. If that report is
  blocked on a full stderr pipe, the signal interrupts it, and the command exits with 75 and no message.
- **Test.** `test_interrupt_during_a_commit_reports_an_unknown_outcome` in `test_publish.py`, which does not force the order.
  A model-run tester signalled once stderr was readable, and got two lines in 46 of 50 runs before the fix, and in none after it.
