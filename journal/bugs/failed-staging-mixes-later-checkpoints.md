# One rank's failed staging mixed every later checkpoint

**Found by** a model-run tester.

**Symptom.** After one `async_save` ran out of memory on one rank, each version held two different steps.

**Cause.** The rank skipped that save's collectives, so its next save joined the others' previous one. Nothing
identified a save.

**Fix.** Each call gets an identity before it collects its state: the dataset, the draft name and its number among the
calls on its process group. A rank whose identity differs from the coordinator's fails the save. A staging error is
deferred to the first collective, so it fails that save on every rank and the next one succeeds.

**Cost.** `tidepool.torch` wraps three private functions of PyTorch, and its import fails if one is renamed. After a
call that raised on only some ranks, saves are refused until the job passes a new process group. Draft names must be
equal on all ranks.

**Test.** `test_ranks_agree_on_the_step[failed_staging]` and `test_ranks_agree_on_the_step[skipped_call]`.

Only the last option was built.

| Where a call is counted | Result |
|---|---|
| In the writer's constructor | Writers may be shared or unused |
| In the writer's `stage` | Misses a `state_dict` that raises, every other `async_stager`, and `dcp.save` |
| In a handler of PyTorch's checkpoint logger | A logging configuration can disable it |
| In a wrapper of the public `async_save` | An earlier `from ... import` bypasses it |
| **In a wrapper of `_stateful_to_state_dict`** | Both functions call it first. Wrappers of the two executors pass the identity on |

The identities are compared when a rank writes, not in the global plan, because a custom planner may drop a local plan's
`storage_data`.
