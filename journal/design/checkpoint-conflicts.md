# A save replaces only a checkpoint that its process knows

**Problem.** A dead job's delayed save must not replace its successor's checkpoint. The check dated the call on the metadata nodes'
clocks. After three fixes it had two 10 s constants and up to 10 listings, and it [still lost the successor's
checkpoint](../bugs/wrong-clock-lets-delayed-save-replace-successor.md) when those clocks were wrong. It also accepted any save that a
paused job called after it resumed.

**Rule.** A process takes a baseline once for each dataset: by loading `latest`, by a save, or from a listing that answers within 1 s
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

**No fix.** A successor that commits within that second is concurrent with the call. A process that is paused before its first call
sends the same requests as one that starts after the successor.

**Tests.** In test_checkpoints.py, `test_save_whose_first_request_is_delayed_conflicts` holds the first listing until a second process has
saved. `test_outdated_job_does_not_replace_its_successors_checkpoint` covers each kind of baseline, and
`test_first_save_with_a_late_listing_has_a_remedy` both remedies.

## Which checkpoints a process knows

The coordinator's process knows the checkpoints that it has saved with `CheckpointWriter` or loaded with `CheckpointReader`,
and those that existed at its first save or load of the dataset. A manager's job counts as a checkpoint from its start. Saves and loads by URL do not count, and a forked child does not know its siblings' saves.

That first call lists the versions for up to 1 s, unless it loads `latest`. A later answer does not count, because it may include a successor's checkpoint.
