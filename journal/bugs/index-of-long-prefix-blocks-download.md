# The index of a long prefix made its version impossible to download

- **Found by** a model-run test.
- **Symptom.** After an index of a prefix of 28 CJK characters, `tidepool get` and `open_directory` failed with `ENAMETOOLONG`.
- **Cause.** The percent-encoded prefix was one path component of the index's keys.
- **Fix.** A name above 255 bytes is replaced by its digest. Splitting it into components was rejected, because one index's directory could
  then contain another's.
- **Cost.** The message for a missing index does not suggest such a prefix.
- **Test.** `test_version_with_the_index_of_a_long_prefix_can_be_downloaded`.
