# Fabric's pass counter rewound a restored loader

**Found by:** a model-run tester.

**Symptom:** With passes that end by a step count, resumed epochs 3 and 4 were the original 1 and 2.

**Cause:** Fabric's counter restarts at 0, and was obeyed as soon as it reached the loader's epoch.

**Fix:** A loaded state or `set_epoch` defines the next pass, and the counter advances from that pass's epoch. If a pass that
resumed within an epoch is left unfinished, and the counter has restarted, the next pass is refused until `set_epoch` names it.
Three programs make those same calls and expect different epochs: one saved within its pass, one after it, and one only inspected
a batch.

**Cost:** That refusal. Lightning's resume point has a new optional key, `epoch_offsets`.

**Test:** `test_fabric_counts_epochs_from_a_loaded_state`, `test_fabric_needs_the_epoch_after_an_unfinished_resumed_pass` in
tests/python/test_framework_epochs.py.

**Rejected:** Saving the next epoch's start after an abandoned pass: a job that breaks out of its loop and then saves would omit
the rest of its epoch. Ignoring the counter: a validation would omit the batches of its sanity check.
