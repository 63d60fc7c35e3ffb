# A save did not wait for the unconfirmed commit of the checkpoint process

- **Found by:** A model's reading of the code.
- **Symptom:** After a process-based `async_save` had failed with a retryable error, the job's next synchronous save began without waiting for its
  outcome, and so could conflict with it. The reverse order did the same.
- **Cause:** The unconfirmed commit was a `Draft` object in the memory of the process that sent it.
- **Fix:** It is now a draft handle and the writers' names, which travel in the exception and in the next request. An empty writer sends the
  commit, because any process can repeat its finish.
- **Cost:** Two more metadata requests for each save.
- **Test:** The scenario `unconfirmed_commit` of `test_ranks_agree_on_the_step`.
