# `filecache::` rewrote its copies in place, and trusted entries of other content

- **Found by** a model-run tester.
- **Symptom.** An open file mixed two versions, and concurrent readers of a compressed tar's member got a prefix. A copy was stale after
  a failed `cat`, after another process had replaced it, and above an archive that was an instance or had its own cache. A miss moved
  the instance's version. A hit above `dir://` was no read, so a derived write lost an update.
- **Cause.** fsspec gives all contents of a path one local name, writes it in place, and stores its identity in a separate file, before
  the download. [Checking those entries](filecache-serves-other-content.md) made replacements frequent, which caused the first two.
- **Fix.** `_file_cache.py` replaces the layer's reads. A copy is created only by a rename. Its name derives from its content's identity,
  and a prescribed name is verified by an extended attribute of the open file. A member's identity is that of its archive's open file,
  also for `simplecache::`.
- **Cost.** An earlier directory's copies are downloaded once more, except those of numbered paths directly before `tidepool://`. Each
  content adds an entry until `clear_expired_cache`. A prescribed name without a version number needs extended attributes to be reused.
- **Test.** `test_file_cache_never_rewrites_an_open_copy` and the tests after it in `test_fsspec_versions.py`, and
  `test_file_cache_hit_above_a_layer_counts_as_a_read` in `test_fsspec_read_tracking.py`.
