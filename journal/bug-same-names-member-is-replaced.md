# `filecache::` with `same_names=True` replaces one archive's member with another's

- **Found by** a model-run tester.
- **Symptom.** After `open_local` of `labels` in `train.zip` and then in `test.zip`, the first local path holds the test labels. Each
  read through the layer returns the right content. e71df29 returned the first content for both, unless `check_files=True`.
- **Cause.** An entry's key is the member's path, so the second archive resembles a change of the first.
- **Not fixed.** Both members must have the prescribed name, so the only alternative is to refuse the second. A program that consumes each
  path before it requests the next makes the same calls, and is correct in e71df29 with `check_files=True`. No rule separates the two,
  because the layer does not see the later use of a local path.
- **Test.** `test_named_file_cache_keeps_the_member_of_another_archive` in `test_fsspec_versions.py`, expected to fail.
