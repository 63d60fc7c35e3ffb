# An event loop wakes its workers with a semaphore

**Problem.** `import` did not fill the cores of a saturated machine. Its event loop was blocked for two thirds of the time in `pthread_cond_signal`, which Asio's queue calls for each job.
In glibc 2.36, a signal that switches the group of waiters waits until the threads that were woken earlier have run. Without an idle core that takes a scheduling delay, during which the loop serves no socket.

| Wake-up | In-place import of 32 GiB, three alternated pairs at a load average of 145 |
|---|--:|
| Asio's `io_context`, with a condition variable | 7.7 to 8.5 s |
| A POSIX semaphore, whose `sem_post` never blocks (prototype) | 1.4 to 1.8 s |

**Decision.** `WorkerPool` keeps a queue under a mutex, and counts it with Boost's wrapper of a POSIX semaphore.

**Evidence.** In samples of the loop thread's `wchan`, 67% were a futex wait, while 27 of 32 workers were idle. Of its context switches with a stack, over 80% were in `pthread_cond_signal`, and most others in the queue's mutex.
The first guesses were the file leases of the change detection, and too small an input. The leases blocked less than one thread on average, and 32 GiB still used only three cores.

**Result.** The table above is at a raised priority, where idle workers are the only limit. The committed code was timed at normal priority, on 8 cores that it shared with a load average of 100, in three alternations:

| Measure | Condition variable | Semaphore |
|---|--:|--:|
| In-place import of 8 GiB, s | 2.79, 2.69, 2.71 | 2.40, 2.21, 2.24 |
| CPU µs for an 8 KiB read from memory, on four hosts | 28, 30, 26 | 31, 31, 27 |
| The same with 96 MiB of memory, and flash | 53, 49, 49 | 50, 46, 46 |

The reads from memory differ by less than the spread of the runs, although each pair favors the old code. No run had an idle machine, where the gain should be small.
[import-at-scale](import-at-scale.md#what-limits-the-cores) has the limits that remain.
