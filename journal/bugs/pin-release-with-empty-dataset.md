# An empty argument selected a default or everything

- **Found by:** a model-run tester; the variants came from reading every option.
- **Symptom:** `pin release "" NAME` released the first pin of that name in any dataset. Likewise, an empty `--data-dir` or
  `TIDEPOOL_CONFIG` selected the default cluster, `--shard-index ""` shard 0, and `--mirror --prefix ""` every key.
- **Cause:** Most options represent their absence by an empty string, and only some checked for one. CLI11 also converts it to 0,
  ignores an empty variable, and takes the value of `--NAME=` from the next argument.
- **Fix:** One pass over all options refuses empty values, and replaces those checks. `--NAME=` is an empty value. An empty
  `TIDEPOOL_CONFIG` or gateway key variable is an error.
- **Cost:** Scripts that pass an empty value on purpose must omit it. `"$DATASET/$KEY"` with an empty key is a trailing slash,
  which still selects the version.
- **Test:** `test_usage.py::test_empty_argument_selects_no_default`, `test_empty_variable_selects_no_default`, and
  `test_publish_mistakes.py::test_empty_dataset_releases_no_pin`.
