# Lightning dropped a mixture's state between epochs

**Found by:** a model-run tester.

**Symptom:** A dataset that had stopped at sample 800 continued at 200 or 880.

**Cause:** The callback skipped the state of a reloaded loader with other weights, and suppressed the refusal of other content.
The new mixture behaved as if it had always had its weights. An uninterrupted run that reloads a mixture had the same fault.

**Fix:** A reloaded mixture continues each unchanged dataset of its predecessor, with or without a resume. Without a reload, other
content under an old name is refused.

**Cost:** Runs that reload a mixture with new weights get other samples than before.

**Test:** `test_each_source_continues_in_a_reloaded_mixture`, `test_other_content_in_a_mixture_needs_another_name` in
tests/python/test_lightning_loader_states.py.

**Rejected:** Loading the state only on a resume, which would make resumed and uninterrupted runs differ.
