# `filecache::` served other content despite `check_files=True`

- **Found by** a model-run tester.
- **Symptom.** It returned another version's bytes with `same_names=True`, an earlier archive's member above `zip://`, and the prefix of
  a failed decompression.
- **Cause.** Two entries named one local file. An archive's `ukey` derives from the `repr` of its file, which was constant. The layer
  adds an entry first, and then decompresses in place.
- **Fix.** A download into another entry's file with other content is refused, the `repr` has the object's checksum, and a failed
  decompression removes its file.
- **Cost.** That refusal, and two more wrapped methods of fsspec's class.
- **Test.** `test_same_names_refuses_a_second_content`, `test_cache_detects_a_changed_archive` and
  `test_failed_decompression_leaves_no_copy` in `test_fsspec_versions.py`.
