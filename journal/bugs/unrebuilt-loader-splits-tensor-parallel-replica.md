# The tensor-parallel ranks of one replica got different batches

- **Found by:** A model-run test.
- **Symptom:** Under `ModelParallelStrategy`, a wrapped loader or `use_distributed_sampler=False` gave the ranks of a replica disjoint batches, without an error.
- **Cause:** A loader learned the data-parallel ranks only from the `DistributedSampler` with which Lightning rebuilds it. Lightning rebuilds neither of these, so they were split among all processes.
- **Fix:** From the callback's `setup` until a model-parallel `Trainer` has finished, the default ranks of every dataset are that trainer's `distributed_sampler_kwargs`. The comparison of orders still spans all processes.
- **Cost:** Such a job now has more steps in an epoch. Fabric has no hook that shows its strategy, so a Fabric loader that is not rebuilt still needs `rank` and `world_size`.
- **Failed attempt:** Using an interrupted trainer for as long as it existed. After a caught exception, the default ranks then depended on each process's garbage collection. It now counts only within Lightning's own calls, such as its exception hooks (`test_interrupted_trainer_supplies_ranks_only_to_its_hooks`).
- **Rejected:** Setting the ranks when the callback attaches to a loader: Lightning has read the loader's length by then.
- **Test:** `test_ranks_of_one_tensor_parallel_replica_get_equal_batches` in `test_dataset_frameworks.py`.
