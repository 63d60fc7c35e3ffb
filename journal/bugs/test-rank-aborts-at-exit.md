# A test's rank aborted after its last statement

- **Found by:** a model-run repetition of the test suite on a loaded machine.
- **Symptom:** A rank of `test_killed_distributed_save_keeps_the_finished_checkpoint` ended with `terminate called without an active exception`.
- **Cause:** It is in PyTorch 2.13. A device mesh keeps Gloo's worker threads alive after `destroy_process_group`. A worker that is preempted
  after a collective releases its tensors late. If the interpreter is finalizing, the request for the GIL ends that thread inside a destructor.
  A script without Tidepool aborted in 25 of 58 runs, with those threads at idle priority on one core. Five of the tests' scripts left such threads.
- **Fix:** Ranks of the tests wait at exit until those threads are idle. The same script then aborted in 0 of 65 runs.
- **Rejected:** A final barrier is one more collective, and aborted in 14 of 39 runs. Deleting the mesh works, but Lightning keeps its own.
  `os._exit` would hide faults of Tidepool's own exit.
- **Cost:** 20 ms for each such rank. Users' jobs have the race with any storage.
