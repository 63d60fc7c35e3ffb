# `aws s3 sync` mixed two versions

- **Found by:** the model-run tester `gateway`.
- **Symptom:** `aws s3 sync` of version 1 and then 2 into one directory kept version 1's shards of equal size.
- **Cause:** The AWS CLI skips a download if the sizes are equal and the local file is not newer. It gives each file the listed
  date.
- **Fix:** The CLI names the command in `User-Agent`. For it, an object that has other content of equal size in some version, or
  that cannot be compared with every version, gets a date that runs backwards from 2025. The response waits for the next second,
  so each listing's date is the earliest so far.
- **Rejected:** Fixed dates for each version cannot serve both an update and a rollback, since each date would have to precede the
  other. A refusal would also stop a first `sync` into an empty directory. With `--exact-timestamps`, versions of one second look
  equal.
- **Cost:** Each `sync` downloads those objects again, also after an interruption, and they get a false date. A page takes up to 1
  s longer, and 10 s more in a metadata outage. The comparison pins the dataset's versions for `--pin-timeout`.
- **Limit:** The gateway's clock must not be behind that of the directory's previous `sync`.
- **Test:** `test_directory_copies.py::test_aws_sync_replaces_only_the_files_of_another_version` and
  `test_aws_sync_replaces_a_deleted_version`.
