# The consumer of a queue commits a truncated file

- **Found by** a model-run tester.
- **Symptom.** A writer raises, and its `finally` puts the file into a queue. The consumer's `close` commits the prefix.
- **Cause.** The consumer was started before the exception, and nothing links it to the writer.
- **Failed attempt.** `close` also counted the exception that the writer's thread was handling, from `sys._current_exceptions`. That
  discarded this file, and also the complete file of a writer that had queued it and then handled `queue.Empty`. It missed every
  writer that leaves its `finally` before the consumer runs.
- **No exact rule exists.** One program queues a complete file and then raises, and another raises and then queues a prefix. They
  differ only in the order of the exception and the hand-over, which can be any assignment to shared memory. `SimpleQueue` and
  `deque` are native types, whose methods cannot be wrapped.
- **Options, none built.** Wrapping `queue.Queue` would give a consumer the exception behind any item, so a logging thread would lose
  its own file after each logged error. Refusing a `close` outside the opening thread would refuse pyarrow's dataset writer, and
  `close` after `await to_thread(open)`.
- **Test.** In `test_fsspec_failures.py`, the two programs are `test_queue_consumer_commits_during_a_later_exception_of_the_writer`
  and `test_close_by_a_queue_consumer_during_an_exception`, which is expected to fail.

**Closed.** [Only the opener commits a file](../design/file-commits.md), so the consumer's `close` is refused in both programs.
