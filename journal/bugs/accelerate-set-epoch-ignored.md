# A prepared loader ignored `set_epoch`

**Found by:** a model-run tester.

**Symptom:** After one look at a batch, a resume by `skip_first_batches` repeated 99 of 400 samples.

**Cause:** The program's calls and Accelerate's own, whose counter restarts, arrive at one method. Both were ignored unless they
moved forward.

**Fix:** Accelerate makes exactly one call before each pass, so an earlier call is the program's, and is applied exactly. A state
of torchdata still takes precedence, because the program's counter may have restarted; a request for the restored epoch after an
unfinished pass is refused.

**Cost:** That refusal.

**Test:** `test_prepared_loader_reads_the_selected_epoch`, `test_restored_stateful_loader_repeats_no_epoch` in
tests/python/test_framework_epochs.py.

**Rejected:** Pairing any two consecutive calls. Stateful workers start the first pass in `prepare`, so two of Accelerate's calls
can have no start between them, which repeated an epoch. The second call must repeat the value or be 0.
