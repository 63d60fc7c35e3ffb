# The duration of CI

**Problem.** CI took 1,834 s on 32 cores, and every change waits for it. The target is 15 minutes with warm caches, with every check kept.

**Measured at 1f1213b,** on a busy machine: the Python tests take 4,470 s in all and use 2,000 s of CPU time, so they mostly wait.
`tests/cluster` is 2,070 s of that, and runs again under each sanitizer. The three suites ran in sequence with 8 workers.

| Change | Its own effect |
|---|---|
| clang-tidy skips a translation unit whose inputs have passed | One unchanged file takes 3 s. A whole lint after a small change ran 13 commands instead of 509. Scanning all inputs costs 24 CPU s |
| 11 workers instead of 8, and the three suites concurrently | Not timed separately. The Python suite passed with 12 workers at a load of 75 |
| The slowest unit test runs as four processes | It took 374 s under ASan and over 390 s under TSan, and each suite's next step waited for it |

| Option | Why it lost |
|---|---|
| Start the sanitizer builds, the fuzzers' build and the linter at once | Not tried. Four times 34 compilers need more memory than the machine has |
| Key the lint cache by modification times or by the Git diff | A fresh clone or another worktree would miss, and a changed system header would hit |
| Key it by preprocessed text | That drops comments, and so `NOLINT` |

**Mistakes.** The first version ended with a bare `wait`, which returns 0 even if a step's subshell was killed before it reported. A model-run
audit showed that with a stub. A compiler at `nice 19` gets almost no time while tests saturate the machine, so a cold run gains little from the overlap.

## Memory limits the overlap

With all suites concurrent, CI took 25 to 28 minutes. Sampling the available memory every 5 s then showed a minimum below 1 GiB of 125, of which 8 GiB were other work.
The cluster tests take about 60 GiB under ASan, and they ran beside the linter and the unit tests under TSan. With a warm compiler cache they would also overlap the release tests.
Nothing was killed, but the result depended on which steps happened to meet.

The sanitized cluster tests therefore run last and alone, and the unit tests take turns with the compilers. A smaller ASan quarantine would also fit, but would detect fewer late uses of freed memory.
**The target of 15 minutes is missed.** The sanitized cluster tests take 12 minutes by themselves, and the sanitized unit tests keep every core busy for about as long. Reaching it needs a second machine or fewer checks.
