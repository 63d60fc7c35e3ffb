# `async_save` swallowed a signal handler's exception

- **Found by:** A model-run tester.
- **Symptom:** A preemption handler raised during staging. The call returned, and the job trained on until it was killed. e71df29
  propagated the exception.
- **Cause:** A staging error is deferred to the first collective, so that it fails every rank. That caught any `Exception`.
- **Fix:** If the traceback passes through a signal handler, the call starts the failing save and then raises the exception.
- **Rejected:** Raising at once: ranks that the signal reaches after staging would be one save ahead, which fails the final
  checkpoint.
- **Cost:** None.
- **Test:** `test_exception_of_a_signal_handler_leaves_async_save` in `test_checkpoints.py`.
