# A destructor added a truncated object to a draft

- **Found by** a model-run tester.
- **Symptom.** A pyarrow stream or a `__del__` closed a file of `Draft.open` after a caught exception, or another thread closed it
  during one.
- **Cause.** Only fsspec files detected those finalizers, and the exception of a task's submitter.
- **Fix.** Both file types share the checks, which no longer import fsspec.
- **Cost.** The commit fails until the file is closed or discarded. The first draft installs the
  [wrappers of the standard library](../design/fsspec-delegation.md), and each file takes about 8 µs more.
- **Test.** `test_file_that_ends_by_an_exception_blocks_the_commit` in `test_draft_files.py`.
