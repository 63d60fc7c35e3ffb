# Isolated relays delay the other hosts of a restore

- **Found by:** a model-run `./dev chaos --tls --hosts 12 --fault fail_nodes_during_restore` on a busy machine. A read took 1.20 s in one of
  four runs, and with 1f1213b 1.23 s in one of six.
- **Symptom:** In the simulator, 6 of 12 hosts of a declared group lost the source. With 4, 8 and 16 concurrent reads on each host, the slowest
  read of the others took 11.3, 1.17 and 46.6 s.
- **Cause:** A relay timed out and read one block from the source. The isolated owner was below it in the tree, so it received that block and sent it
  back. The relay took this for progress and cancelled its source read, which gave one block for each timeout.
- **Fix:** If a host with a tree child receives only blocks that it has probed itself, it reads all others from the source, and no progress cancels that.
- **Cost:** A relay whose parent probes the same block a moment later reads one more copy. Simulated herds on 48 starved hosts read as much as before, on six seeds.
- **Test:** `IsolatedHalfTest`.

## Attempts

The slowest read of the hosts that reach the source, in seconds, over 24 simulated seeds.

| Rule | 4 reads | 8 | 16 | Why it lost |
|---|--:|--:|--:|---|
| After a returned probe, the *next* timeout reads everything | 0.81 | 1.21 | 1.47 | The returned probe still cancelled the first source read, so the chunk waited for two timeouts |
| A returned probe is no progress | 2.58 | 0.90 | 0.97 | In a longer cycle, the parent reports the probe's arrival as its own progress |
| A returned probe makes the source read final, on any host | 0.71 | 0.90 | 0.97 | An undeclared herd with slow first contacts read 19 to 39 MiB of a checkpoint of 16, against 19 to 30 with the rule only in trees: parents probe the same block |
| The same, and each host probes another block | 0.70 | 0.90 | 0.97 | That herd read 19 to 24 MiB, but a source request spans the probed block, so two tests' limits were exceeded by 32 KiB |
| **Only on a host with a tree child** | 0.71 | 0.90 | 0.97 | |

With a random isolated half, the first rule exceeded 1.1 s in 9 of 72 runs, and the last in none. Its slowest read took 1.07 s: in the traced case, a leaf whose ancestors were
all isolated reached the source after 0.92 s. The source bytes were equal within 2%.

## Reads beyond the window

The bound applies to a fetch, which starts when the job's window admits it. With 32 concurrent reads of 1 MiB and the initial window of 16 MiB, half of them first wait for the
others' timeout. Those took up to 1.7 s, against 2.1 s before.

A second model-run review found that this wait grows with the backlog, because a node that answers but cannot reach the source is never suspected, so each window times out again.
With 32, 48 and 64 concurrent reads, the slowest took 1.7, 2.3 and 2.5 s on six seeds. The manual therefore states one bound for each window, and `IsolatedHalfTest` checks it for two.
