# Ranks without a process group read different versions

**Found by:** a model-run tester.

**Symptom:** Around a publish, 232 samples were on both ranks.

**Cause:** Without a store, both the agreement and the comparison were skipped.

**Fix:** A split pass without a process group refuses a version that this process resolved from `latest` or a draft name without a
named pin. It is checked at the pass, because frameworks create the group after the dataset.

**Cost:** That refusal.

**Test:** `test_ranks_without_a_process_group_need_a_fixed_version` in tests/python/test_rank_agreement.py.
