# A destructor added a truncated object to a draft

- **Found by** the model-run tester `tdelegation`.
- **Symptom.** A pyarrow stream or a `__del__` closed a file of `Draft.open` after a caught exception.
- **Cause.** Only fsspec files detected those finalizers.
- **Fix.** Both file types share the check. A `close` by another thread during the exception is still open: it needs the wrappers
  of the standard library, which only fsspec installs. Its test is expected to fail.
- **Cost.** The commit fails until the file is closed or discarded.
- **Test.** `test_file_that_ends_by_an_exception_blocks_the_commit` in `test_draft_files.py`.
