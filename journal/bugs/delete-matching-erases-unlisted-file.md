# `delete_matching` erased a file that the preceding read had not listed

- **Found by** a model-run test.
- **Symptom.** `read_table` and then `write_dataset` through one instance lost the rows that another process had added between
  them.
- **Cause.** pyarrow's own listing of the destination resolved `latest` again, and superseded the program's.
- **Fix.** That listing supersedes none. Before pyarrow's first removal, an unlisted file refuses the call. A directory that only
  a recursive listing of an ancestor covers, such as a partition, keeps the file instead.
- **Cost.** Such a directory then has both writers' rows. If the kept file has the name of a new one, the write is refused after
  the listed files are removed, and they remain only in earlier versions.
- **Rejected.** A refusal at the unlisted file's removal, which follows that of listed files. A refusal in one partition, which
  interrupts the others after they are emptied.
- **Test.** `test_delete_matching_keeps_an_unlisted_file` in `test_fsspec_listings.py`.
