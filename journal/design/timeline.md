# Measuring where the time goes

**Problem.** A run's totals did not say whether its hosts were busy, waiting, or held up by a few, and these need different changes. On separate machines, the one
host that delayed a run was named by its index alone.

**Decision.** Readers record when their share of each phase begins and ends. The harness samples cumulative counters five times a second, and the analysis interpolates them over each
host's own interval. The raw trace can be kept, so that an expensive run is analyzed again with other questions. The [tables](../measurements/where-the-time-goes.md) are its output.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Shares of time | The utilization of each resource. Waiting is what the busiest one leaves | Shares that sum to 100% need an order among CPU, link and disk, which work at once |
| Waiting for a core | Each thread's run-queue time, on a shared machine. On a machine of its own, the other processes' and the hypervisor's time | Pressure stall information covers a whole machine or cgroup, and the hosts of one machine share both |
| What a host waits for | The phase's dependency, the tiers that delivered, and the services' load in the same interval | Scraping every node's metrics costs a TLS handshake for each sample on the core that is measured |
| Progress of a durable save | The share of its bytes at the source | Ranks do not learn when their node has uploaded their part |

**Limits.** A phase shorter than a sample shows the use around it. Tiers lag by up to 0.7 s, and omit direct reads of a snapshot. Loopback addresses have no byte counters of their own, so more work and a
slower machine look alike there. The cause of a tail is a rule's verdict: "waiting for others" means that no measured resource explains it, and does not name the peer. The sampler's own cost was not measured.

## Columns

| Part | Meaning |
|---|---|
| Limit | Computation, restart delays, and each cold restore at the rate of the link or the source |
| Half, 90%, last | When that share of the hosts had finished, since the start, the end of the restart delay, or the beginning of the step or save. For `durable save`, the share of its bytes at the source, and the commit |
| User, kernel, other CPU | Until the 90%, the share of a host's cores that its node and reader used, verification included, and that other processes and the hypervisor took. Hosts on one machine divide its cores |
| Link, disk | The share of the link's rate in its busier direction, and of the flash's rate |
| Waiting, for | What the busiest of CPU, link and disk leaves; the time in a shared machine's run queue; and what the phase depends on, with the tiers that delivered |
| Cores | Of each role's busiest machine |
| The last 10% | The first cause that explains half of a host's lag: a fault on it, a late start, more CPU, link or disk time with more bytes (more work) or without (slower machine). Otherwise it waited for others. The last host is compared with the median |

A phase shorter than 0.2 s shows the use of the samples around it.
