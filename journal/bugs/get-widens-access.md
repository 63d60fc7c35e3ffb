# `get` widened the access to a replaced file

- **Found by:** a model-run tester.
- **Symptom:** Another user could read a file that had another group, or an access control list, before the download.
- **Cause:** Only the mode bits were copied. They then applied to the process's group, and to the entries of a directory's default
  list.
- **Fix:** The new file starts private, and gets the old mode only after the group and the list have been copied.
- **Cost:** A user outside the old file's group gets a private file.
- **Test:** `test_read.py::test_get_keeps_the_permissions_of_a_replaced_file`.
