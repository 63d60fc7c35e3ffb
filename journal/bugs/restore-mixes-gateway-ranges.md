# A download through a restarted gateway mixes two contents

- **Found by:** a model-run tester.
- **Symptom:** An open pyarrow file got half of a lost version 2 and half of a new version 2, by number and through `latest`.
- **Cause:** After the loss of every disk and the restore of an older source, nothing records that the number was used. A new gateway
  never saw the lost content, and pyarrow's ranges have no `If-Match`. The request equals a new reader's first one.
- **Failed attempt:** The gateway refused a range without `If-Match` that began after byte 0 of a version that it had not opened. pyarrow's
  download by number then failed with 412. But so did an ordinary first range request, and any other client's request opened the version
  and ended the protection.
- **No exact rule exists after the loss of every disk:** A history in which the lost version was never published leaves the same stored
  state, and a new reader there sends the same request. The gateway must answer both alike, and must serve that reader.
- **Options, none built:** Refusing ranges without `If-Match` would exclude pyarrow and rclone. Skipping many numbers in each
  recovery is a guess, and breaks consecutive numbering after a plain loss of etcd. A state file for the gateway is lost with its disk.
  Refusing such ranges only for the versions published after a `recover` would exclude those clients from all of them, since
  [nothing bounds the count of lost numbers](known-c2-restore-reuses-version-number.md), or the age of an open file.
- **Fixed:** A recovery now skips a large, random range of numbers, so the lost number gives 404. The version list's highest number
  includes that range, so a range of `latest` gets 412 even if only one version is known. See [gateway-requests.md](../design/gateway-requests.md).
- **Test:** `test_source_restore.py::test_a_new_gateway_does_not_continue_the_download_of_a_lost_version`.
- **Resolved:** [A recovery starts an unused range of numbers](../design/recovery-number-ranges.md), so it needs no evidence of the lost ones.
