# Ranks that loaded by URL got different steps

**Found by** a [model-run check](../measurements/write-and-upgrade-check.md), and reproduced by a model-run tester.

**Symptom.** If a directory or a draft name was saved again between two ranks' loads, each rank restored its own step.

**Cause.** Each rank resolves the URL by itself. Within a rank, any fsspec write could also move the reader between two
files.

**Fix.** When PyTorch's reader opens the metadata, the file system hashes the names and checksums of the checkpoint's
files. It adds the hash to that reader's plan, and the coordinator compares those of equal URLs. A shard that is opened
in another version must belong to the same hash. A difference raises `ConflictError`.

**Cost.** Each rank lists the directory once. The reader object comes from the call stack.

**Test.** `test_ranks_agree_on_the_step[replaced_load]` and `test_load_reads_the_shards_of_its_metadata`.

Refusing every URL without a number would break the ordinary resume from a step's directory. Comparing version numbers
would fail whenever a log is written.
