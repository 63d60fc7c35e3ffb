# Measuring with TLS, and what the harness hid

## TLS

Every real cluster uses mutual TLS, and no scenario could. With `--tls` the coordinator runs
`tidepool init` for each run and sends the files to the other machines over the harness's own
connection. Pre-distributed credentials were rejected: etcd checks its members' addresses, and those
depend on which machines join. nginx gets the same certificates, protocol version and cipher. Its local
hop stays unencrypted, since Tidepool's is a Unix socket.

The configuration keys have not changed since 01695ee, so this harness runs that commit and 059ee5d with
TLS. One trap: `--binary-directory` with an older build also replaces the reader of `direct`, which then
retried its failing handshakes until it was stopped. `--other-build` applies only to Tidepool.

## A hidden stall

On 903 hosts, the step table showed 5 ms of stall while the steps started 6.6 and 9 s late. From the
code: hosts without `nft` left the run at the partition and sent no records, and a step's stall was the
maximum over the records that arrived. Now:

- A stall ends at the barrier's release time, which every host records.
- A machine whose fault fails still sends its records.
- A step that lasts until the timeout is listed, and counts in the stall fraction.
- `nft list tables` must succeed before a scenario with a partition starts.

## Scenarios for the jobs that did badly

These were written from descriptions of the jobs, and run once on 059ee5d with TLS, on a busy machine.

| Scenario | Stall | Received over read | Other | The described job |
|---|---|---|---|---|
| `mixed_objects` | 3.3% | 1.96 | Source 1.57 times its bound | 37%; 2.7 |
| `small_reads` (existing; cold) | 45% | 4.4 | 2.3 CPU ms a read | 19%; 3.4; 2.1 ms |
| `unaligned_samples` (cached) | 0.27% | 1.95 | 0.34 CPU ms a read | |
| `flapping_peers` | 2.8% | 1.00 | Worst step 294 ms | 6.5%; 800 ms |

`mixed_objects` shows the excess bytes but not the size of the stall. Half the memory, three quarters of
the source's rate and 48 announced steps raised it only to 3.8%, so the described job has another
ingredient.

One Python process read peer hits with TLS at 1.6, 2.0 and 1.8 GiB/s with 1, 4 and 8 streams (89%, 37% and
26% of raw TCP), and without a node at 0.6 to 0.9 GiB/s. These are medians of two, at a load average of 48.
