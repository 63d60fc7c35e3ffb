# Running a cluster on one machine

`tidepool up` starts ten processes. Tests run several clusters at once and restart single processes,
and etcd stores its peer addresses in its data directory. Addresses must therefore be stable and free
of collisions, and `down` must find the right processes days later. The rejected options below were
rejected by reasoning and not built.

## Addresses

| Option | Problem |
|---|---|
| Fixed ports on 127.0.0.1 | One cluster at a time |
| Bind port 0, close it, remember the port | Another cluster, or any outgoing connection, can take it before the process starts or while it is down |
| A random block below the ephemeral range | A few hundred blocks, so parallel tests collide with a cluster that is temporarily down |
| **A random address in 127.0.0.0/8 and fixed ports** | 16 million choices and no probing. Linux only, like the rest of the system |

## Finding the processes

A pid file alone signals a stranger after pid reuse or a reboot. Comparing `/proc/PID/cmdline` fixes
that, but the file is empty before the process has closed its sockets, so an immediate restart races
with the old listener. Instead each process inherits a `flock` on its pid file. The kernel releases it
on exit, it works for etcd without a wrapper, and a zombie does not hold it.

Single runs: `up` with three hosts took 2.5 s, 3.1 s with `--secure`, and `down` 0.7 s.

## What the first tests of the commands found

- `verify` read through the caches, and passed after a source blob had been overwritten. It now
  bypasses them.
- A command against a stopped cluster was silent for 30 s, the library's retry time. Shortening that
  would also have shortened the retries of a commit, so only the first connection has a 5 s limit.
- conda-forge's `prometheus` package has no `promtool`, and its Slurm 22.05 build cannot load its own
  plugins. Debian's packages work.
- Adding the test packages to the demo's environment with `--freeze-installed` has no solution, because
  PyTorch needs another OpenMP runtime and pyarrow an older `aws-crt-cpp`. `./dev` lets the solver
  replace packages, and `environment.yml` pins `aws-crt-cpp` so that built binaries keep working.
