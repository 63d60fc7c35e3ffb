# A second Trainer validated on part of the data

**Found by:** a model-run tester.

**Symptom:** Its first validation had 24 of 40 samples.

**Cause:** The dataset was in a later epoch than the trainer's, so nothing rewound it after the sanity check.

**Fix:** The same counter value repeats a pass in any epoch. The callback also starts every validation and test at the start of an
epoch.

**Cost:** None.

**Test:** `test_second_trainer_continues_training_and_validates_on_all_samples` in tests/python/test_framework_epochs.py.

**Rejected:** Obeying the lower epoch. A second stage of training would repeat the first one's samples.
