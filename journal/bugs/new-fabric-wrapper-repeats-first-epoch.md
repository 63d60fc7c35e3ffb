# Each new Fabric wrapper repeated epoch 0

**Found by:** a model-run lead, reproduced by the test below.

**Symptom:** A loop that called `setup_dataloaders` for each step-limited pass got the same batches every time.

**Cause:** Each wrapper counts its passes from 0, and that value rewound an unfinished epoch 0.

**Fix:** Without the callback, a counter at 0 that follows a counted pass continues the earlier counter.

**Cost:** This rule was too broad: see [repeated-epoch-zero-splits-ranks.md](repeated-epoch-zero-splits-ranks.md).

**Test:** `test_each_fabric_wrapper_starts_a_new_epoch` in tests/python/test_framework_epochs.py.
