# A save replaces only a checkpoint that its process knows

**Problem.** A dead job's delayed save must not replace its successor's checkpoint. The check dated the call on the metadata nodes'
clocks. After three fixes it had two 10 s constants and up to 10 listings, and it [still lost the successor's
checkpoint](../bugs/wrong-clock-lets-delayed-save-replace-successor.md) when those clocks were wrong. It also accepted any save that a
paused job called after it resumed.

## The first rule: a timed listing

**Rule.** A process took a baseline once for each dataset: by loading `latest`, by a save, or from a listing that answers within 1 s
of `CLOCK_BOOTTIME` while its first call blocks. A save may replace the versions that the process had listed or
loaded at the call, its own, and later versions with the same `.metadata`.

| Option | Result |
|---|---|
| A timely listing at every call | Rejected. A job that was paused between two saves replaces its successor, and every save is exposed to the timeout |
| Only what the process loaded or saved | Rejected. A job that resumes from an earlier version could never save, so its first load lists too |
| Connect first, and time only the request | Rejected. A partition delays the connection just as well. The successor saves meanwhile, and the timed request is then fast |
| Repeat a slow listing | Rejected for the same reason: both answers follow the successor's commit |
| A fencing token at the job's start | Rejected. That request can be delayed too, and then fences the successor |

**What the second covers.** The argument needs a bound from the call to the listing's snapshot, so the connection counts. Creating the
client, reading the listed `.metadata`, `state_dict`, staging and waiting for earlier saves do not. On loopback with mutual TLS, 200 new
clients took a median of 7 ms and at most 11 ms for their first listing (32 cores, load average 25). A job that loads `latest`, or
finds the dataset empty, does not depend on the bound.

**Costs.**

- A job that loads nothing and saves into a used dataset is refused once if that listing fails or is late, as during the 1.5 s failover
  from a paused metadata node. A new client waits for every address's cluster id, so it does not matter which node is paused. Timing only the attempt
  that answers fails like a repeated listing, and a bound above the failover widens the loss below. `allow_replacement` at the job's start avoids the bound.
- Jobs that take turns on one dataset are refused, and so is a job whose predecessor commits after the job's load. Each must load the
  other's checkpoint first. So are children that one process forks for successive saves.

**Corrections,** after a model-run test:

- The remedy was `read_metadata`, which raises if `latest` has no `.metadata`, so a job could never save after an export. `allow_replacement` reads no checkpoint.
- A forked child started without a baseline, listed anew, and replaced the successor's checkpoint with its parent's state. It now inherits the baseline.
  It does not share its parent's save ids, since a launcher may fork both a job and its successor. It does inherit the id of the parent's last save
  before the fork: with only that save's number, a later log write made it refuse the parent's checkpoint.
- Every number up to the highest known one counted as known, but after a restore the new range can lie below a lost one. The process now keeps the
  set of numbers. Comparing publication times too was rejected, since it depends on clocks again. A load of `latest` lists nothing, so the earlier
  versions become known only at the first save: if the loaded version is deleted before that, the save is refused.
- Partial versions were skipped, but `fs.put` uploads a loadable checkpoint as one. Their `.metadata` now counts like any other.

**A manager as the successor.** Until its first version nothing showed it, so an outdated writer's save became `latest` and ended it. The listing now also returns the number of
the manager's attempt while that has no visible version, and a save refuses one that its process has not listed. An attempt that begins after this check aborts the save's draft, in the
transaction of its join. Refusing every writer beside an attempt was rejected: an attempt outlasts its job, so no writer could succeed a manager. A load of `latest` lists nothing, so a job
that follows such an attempt needs `allow_replacement`. A request in each rank's load would avoid that, at the cost of one catalog read for each rank.

## The current rule: no save lists

Model-run tests broke the timed listing in [three ways](../bugs/later-listing-makes-successor-known.md), and the timer refused correct saves on a loaded machine.

**Rule.** A job's baseline is what it saw at its start or first load, which may be nothing. Afterwards it grows only by the job's own saves, by the checkpoints that it loads, and by `allow_replacement`.

| Way to save | Baseline |
|---|---|
| `CheckpointWriter` | The process's first load, by `CheckpointReader`, URL or `load_checkpoint`. Rank 0 lists before it opens a path. A version that was already opened as `latest` is the baseline itself. Without a load it is empty |
| `CheckpointManager` | A listing at its creation, or at the call of `restore(version=)`. A plain `restore` needs none, since it joins first and loads the newest state |
| Lightning by URL | The `*.ckpt` files of the directory at the process's first load or save there |
| `dcp.save` by URL | None is needed, since it never replaces a shard |

| Option for a writer's job that loads nothing | Result |
|---|---|
| List at the first save, or when the writer is created | Rejected. Loops create a writer for each save, so both follow the pause |
| Compare publication times with the process's start | Rejected. It depends on clocks again |
| List at the import of `tidepool.torch` | Rejected. Neither the dataset nor the configuration is known |
| **Its baseline is empty** | Chosen. A rerun into a used dataset needs `allow_replacement`, which the manual already required |

A listing also takes the newest checkpoint's fingerprint: the size and checksum of `.metadata` or of a manager's header, from the manifest. It
[outlasts the listed numbers](../bugs/evaluation-commit-refuses-resumed-save.md), and needs no object's bytes, so an evaluator does not depend on a checkpoint that it never loads.
If a load's [listing fails](../bugs/load-by-number-fails-in-source-outage.md), the baseline is the loaded version alone.

Lightning's first save does list, because `trainer.save_checkpoint(URL)` overwrites a file on every file system, and has no `allow_replacement`. By default `ModelCheckpoint` gives a new job's files
other names, so the exposed case is a resumed job, which has loaded.

**What remains.**

- A job that pauses before its first request sends the same requests as one that starts after the successor.
- A manager checks before and after its join. A successor that begins between the first check and the join is ended and loses its snapshots, but no version. An exact check needs the expected attempt in the join request.
- A manager is refused if its predecessor publishes after its baseline, since a listing does not say which attempt published a version.
- Once retention has deleted all versions of a finished manager, its attempt [looks like a successor's](../bugs/evaluation-commit-refuses-resumed-save.md).
