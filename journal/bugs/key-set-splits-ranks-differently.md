# A set of keys gave each rank another order

**Found by:** a model-run tester.

**Symptom:** With `keys=set(...)` on 2 ranks, 229 of 960 windows were repeated and as many omitted.

**Cause:** Each process iterates a set of strings in another order, and ranks compared only their versions.

**Fix:** A set is sorted. Ranks compare the fingerprint, seed, shuffle, weights, `drop_last` and world size before their first
pass, and then the position at which they started. With explicit ranks a job may hold several complete sets of ranks, each with
its own data, so a difference is refused only if it leaves a set incomplete. A restored rank submits its position at once. Others
submit it before their second batch, because one rank alone may inspect a batch before all load a state.

**Cost:** Ranks with different seeds or keys are refused. Positions are compared without a wait, so only the later rank raises, at
the latest before its second batch.

**Test:** `test_ranks_compare_everything_that_determines_the_order` in tests/python/test_rank_agreement.py.
`test_set_of_keys_has_the_sorted_order` in tests/python/test_datasets.py.
