# `filecache::` with `same_names=True` replaced one archive's member with another's

- **Found by** a model-run tester.
- **Symptom.** After `open_local` of `labels` in `train.zip` and then in `test.zip`, the first local path held the test labels. Each
  read through the layer returned the right content. e71df29 returned the first content for both, unless `check_files=True`.
- **Cause.** An entry's key was the member's path, so the second archive resembled a change of the first.
- **Fix.** The key begins with the archive's path, so the rule for objects applies: a read is refused if another key has stored other
  content under that name. A member's ETag is its archive's, so the bytes are compared first. A new version of an archive whose URL has
  no number still replaces its own member.
- **Cost.** A program that consumes each path before it requests the next is refused too, because the layer does not see the later use
  of a local path. So is a changed archive that is opened from a file object, which has no path. Equal members of several archives are
  downloaded again at each change of the archive.
- **Option, not built.** A directory for each archive would refuse nothing, but the same change of `simplecache::` broke programs that
  rely on the plain name.
- **Test.** `test_local_path_of_a_member_is_not_replaced` and `test_named_file_cache_keeps_the_member_of_another_archive` in
  `test_fsspec_versions.py`.
