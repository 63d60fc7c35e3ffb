# With a wrong clock, a delayed save replaced its successor's checkpoint

- **Found by:** A model-run review of [the fix for queued saves](queued-async-save-replaces-successor.md).
- **Symptom:** A job whose clock was 60 s ahead called `async_save` for step 1 behind a proxy that held its requests. Its successor
  saved step 100. When the proxy resumed, step 1 became `latest`. With a clock up to 10 s behind, a correct first save was refused.
- **Cause:** The check compared the host's time of the call with publish times, which come from the metadata nodes.
- **Fix:** A listing has the metadata node's time. Less the elapsed `CLOCK_BOOTTIME`, it dates the call to within one round trip. If a
  version was published in that interval, the listing is repeated up to 10 times, and then the version counts as later. If the first
  answer takes over 10 s, a process that has saved before suspects every version since that save, which needs no wall clock at all.
- **Open:** A delayed first save of a process, or a delay below 10 s, while the metadata nodes' clocks jump or disagree by more than
  the time from the call to the successor's commit. The replies then equal those for a call after that commit, which must succeed.
- **Rejected:** Refusing every late first save: a job that starts anew in a used dataset would fail during each metadata outage.
  Sending the call's age: the request that carries it can be delayed too.
- **Cost:** One field in the reply to a listing. A save that meets an outage above 10 s is refused once if a rollback or another job's
  checkpoint followed the process's previous save.
- **Test:** `test_save_whose_first_request_is_delayed_conflicts`, `test_wrong_clock_does_not_fail_a_first_save`,
  `test_slow_reply_does_not_fail_a_first_save` and `test_late_save_conflicts_although_the_service_clock_jumps` in
  `test_checkpoints.py`. The last is expected to fail for a first save.

**Closed** by [a rule without wall clocks](../design/checkpoint-conflicts.md), which replaces this fix and its tests.
