# A sharded import mixed two locations with equal keys

- **Found by:** A model-run review of the known issues, whose proof overlooked that listings have sizes.
- **Cause:** The [identity of a listing](../design/import-shard-identity.md) was a hash of its keys alone.
- **Fix:** It includes each size, and in a bucket each ETag, which also separates shards of a fixed size.
- **Cost:** An object that is replaced between two hosts' listings makes the commit give `conflict`.
- **Remains:** Two directories with equal keys and sizes.
- **Tests:** `test_commit_is_refused_for_shards_that_listed_different_sizes`, and the one after it.
