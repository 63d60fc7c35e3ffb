# With a slow clock, a save conflicted with the checkpoint that its job had loaded

- **Found by:** A model-run tester.
- **Symptom:** With a clock 8 s behind, a save within 8 s of the predecessor's commit raised `ConflictError`. e71df29 saved it.
- **Cause:** The comparison of publish times also applied to versions that the process had already seen.
- **Fix:** A version that the process loaded before the call, or saved, is exempt, and so is every earlier one.
- **Cost:** A process that has done neither depends on [the metadata nodes' clocks](wrong-clock-lets-delayed-save-replace-successor.md).
- **Test:** `test_slow_clock_does_not_fail_the_saves_after_a_load` in `test_checkpoints.py`.

Saves [no longer read publish times](../design/checkpoint-conflicts.md), so this test is deleted.
