# The index omitted compressed shards in a directory whose name starts with `_` or `.`

- **Found by** a model-run test.
- **Symptom.** With `en/0.tar` and `_unknown/0.tar.gz`, an epoch had half of the samples, and nothing failed.
- **Cause.** Every object of such a directory that lacked the format's extension counted as metadata.
- **Fix.** Such a directory follows the rule of any other. Only Git's directory and the records of a download cache are also omitted.
- **Cost.** Other tools' hidden files need `--exclude`.
- **Test.** `test_inconsistent_objects_are_refused`.
