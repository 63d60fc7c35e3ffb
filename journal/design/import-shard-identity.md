# Which shards belong to one import

**Problem.** A commit must refuse an import that lacks a shard, and a draft can hold several imports. The first check required each index
equally often. A model-run tester published half of the objects with shard 0 of one location and shard 1 of another. With the indexes 0, 1, 1, the
message named shard 0, which was finished.

| Option | Result |
|---|---|
| Record the location's path | Rejected. Hosts mount one location at different paths |
| Count the imports of each index | Removed, for the two failures above |
| Record a hash of the listed keys alone | Replaced. It [mixed two locations](../bugs/import-mixes-locations-with-equal-keys.md) whose listings showed different sizes |
| Hash the files' modification times too | Rejected. Hosts that import equal copies of a directory would be refused |
| **Record a hash of all listed keys, sizes and ETags** | Chosen. Every host lists the whole location anyway. Each hash and count needs every index at least once |

**Cost.** A location whose keys, sizes or ETags change between two hosts' listings is refused. No listing of it would have been imported whole.

**No fix.** Two directories with equal keys and sizes look like two mounts of one, since no host reads another shard's content.

**Tests.** In tests/cluster/test_import.py, `test_commit_is_refused_for_shards_of_different_locations` and the two after it.
