# Retention deleted the version before a killed overwrite

- **Found by** a model-run review of the manual's exceptions, reproduced by a model-run tester.
- **Symptom.** With `--keep 1`, the only version mixed old and new chunks.
- **Cause.** Every file-by-file version is partial, the finished one too.
- **Fix.** A process's partial drafts share a name suffix, and retention keeps the last version of the newest N + 1 such series.
  A series starts a new pass when it changes one of its own files again, and the end of its previous pass is kept too.
  This is incomplete: later writers still displace the whole version, and so does a file that is rewritten during a save. A
  finished update of some chunks makes the same commits as a killed overwrite, so an exact rule could delete nothing. Marking the
  base complete was rejected, since it may be a killed job's and would displace checkpoints. So was a commit at exit, which
  workers skip. Keeping each series that is larger than all newer ones would retain removed data indefinitely.
- **Why the rest stays open.** Let a job make the file-by-file versions 1 to n. For any i, the same commits come from a job whose
  saves are whole at i, and whose later processes are all killed, since an update of only some files is a legitimate save. The rotations of
  `a b c a b c a b` show the same for one process. A rule sees only the commits, so one that never deletes the last whole copy keeps every version.
  That disables `--keep` for zarr and pyarrow, and fills etcd. A refusal would have to reject every overwrite outside a transaction,
  including `CSVLogger`'s. A mark at a normal exit does not suffice either: a finished process that wrote only a log leaves the copy mixed.
  Bounded rules that were considered, and not built:

  | Keep also | Still loses the copy | Cost |
  |---|---|---|
  | The end of the pass with the most files | With several workers for one save, or a log during it | An import stays forever |
  | For each file, the version before its last change | After two killed attempts | One version for each file |
  | As many versions as the dataset has files | After enough attempts | That many copies of one large, rewritten file |

  Only the writer knows where a save ends, and a transaction or draft is how it says so.
- **Cost.** Up to 2N + 1 more retained versions, and a hash in memory for each file of a pass. No record format changes.
- **Test.** `test_retention_keeps_the_previous_save_of_a_process`, and
  `test_retention_keeps_the_version_before_an_overwrite` in `test_fsspec_failures.py`, whose second case is expected to
  fail.

**Closed.** [Retention now waits for a complete version](../design/partial-version-retention.md). The tests are in `test_retention.py`.
