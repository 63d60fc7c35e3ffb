# A mount's waiting reader survived a fatal signal

- **Found by:** a model-run tester.
- **Symptom:** With the source stopped, readers survived SIGQUIT. Outside the mount's PID namespace, `stat` and direct reads also
  survive SIGKILL.
- **Cause:** The mount looked only for a pending SIGKILL, which a signal with a core dump does not set. A request from another
  namespace has no process id.
- **Fix:** Any pending signal with a core dump counts, unless it is blocked, ignored or caught. The other namespace remains open.
- **Failed attempt:** For requests without a process id, FUSE_INTERRUPT ended the wait with `EINTR`. That needs libfuse's `intr` option,
  and `FUSE_CAP_ASYNC_DIO` off for direct reads. Every reader could then be killed. But an interrupt does not name its signal: after a
  caught SIGALRM with `SA_RESTART`, `os.path.exists` returned `False` for an existing file. That wrong answer is worse than the wait.
- **Rejected:** From the kernel's source, not by trial. A reply cannot restart the call, because the kernel refuses `ERESTARTSYS` from a
  server. `FUSE_NOTIFY_RESEND` comes too late: a killed reader checks once whether its request is still queued, and then waits
  uninterruptibly. Only a reply ends that wait, and the only reply without data is an error, which a live reader would get too.
- **Cost:** None.
- **Test:** `test_mount.py::test_blocked_reader_can_be_killed`, and `test_blocked_reader_outside_the_pid_namespace_can_be_killed`,
  which is expected to fail.
- **Limit:** A buffered reader beside a second reader of the same page survived SIGABRT in one of two runs, so that case is not in the
  test. The kernel's wait for a page ends only on SIGKILL, on any file system.
