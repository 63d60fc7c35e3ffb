# A download through a restarted gateway mixes two contents (open)

- **Found by:** the model-run tester `connectors`.
- **Symptom:** An open pyarrow file got half of a lost version 2 and half of a new version 2, by number and through `latest`.
- **Cause:** After the loss of every disk and the restore of an older source, nothing records that the number was used. A new gateway
  never saw the lost content, and pyarrow's ranges have no `If-Match`. The request equals a new reader's first one.
- **Options, none built:** Refusing ranges without `If-Match` would exclude pyarrow and rclone. Skipping many numbers in each
  recovery is a guess, and breaks consecutive numbering after a plain loss of etcd. A state file for the gateway is lost with its disk.
- **Test:** `test_source_restore.py::test_a_new_gateway_does_not_continue_the_download_of_a_lost_version`, expected to fail.
