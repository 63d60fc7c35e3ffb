# A directory that another process had removed still existed

- **Found by** a model-run test.
- **Symptom.** A second `put` or `mv` to the removed directory stored its files one level deeper.
- **Cause.** The process remembered each `mkdir` forever, also after the directory was stored.
- **Fix.** A directory exists in memory only while it is empty. `mkdir`, each commit, and each lookup in a newer version mark it
  as stored. Forgetting it then was rejected: after the process removes its last file, a `put` into it would create a file of that
  name.
- **Cost.** `mkdir` outside a draft opens the latest version, which adds one open to each write by URL. A directory that other
  processes fill and remove before this one looks at it still exists here.
- **Test.** `test_fsspec_directories.py`.
