# A second Lightning trainer could not overwrite the file of an earlier trainer's ranks

- **Found by:** A model-run test of an unreleased fix.
- **Symptom:** A program trained on one device, with `ddp_fork`, and on one device again. The third trainer's save raised `ConflictError`.
- **Cause:** The [earlier fix](lightning-parent-cannot-replace-its-ranks-file.md) inspected only the launcher of the trainer that saved.
- **Fix:** A `sys.monitoring` callback clears the process's baselines when a multiprocessing launcher starts. It replaces that inspection.
- **Rejected:** Searching for earlier trainers, which may have been garbage-collected.
- **Cost:** If other tools hold the monitoring ids 3 and 4, the launching process must load or remove its ranks' file before it saves.
- **Test:** `test_launching_process_replaces_only_the_files_of_its_ranks[new_trainer]`.
