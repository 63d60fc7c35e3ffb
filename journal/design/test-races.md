# Races in the cluster tests

One test failed in CI because `tidepool status` ran before a metadata node had the newest member list.
Every Python test of a cluster was then read for such assumptions. They were also run in shuffled
order, with five to eight workers on six cores, while random server processes were stopped for 20 to
600 ms.

Repetition alone was a poor detector: two such runs of the unchanged tests showed none of the races
below. Reading found all but the last two, and a test that forces the order reproduces each product fault.

| Race | In | Fix |
|---|---|---|
| `up` returned once each node listed itself, so nodes disagreed about placement | Product | It waits for complete lists |
| Ctrl-C also cancelled the abort of a publish, after 50 ms | Product | The abort gets 10 s |
| Ctrl-C during a write made `top` exit with 130 | Product | It clears that error |
| After SIGSTOP, other threads run until one of them handles the signal | Tests | `pause` waits for every thread |
| A hedge skips a node, whose counters then omit the read | Tests | Read until the counter has the expected value |
| A background collection frees what `gc` should report | Tests | Those tests turn it off |
| A walk of the source's directory meets a temporary file | Tests | Walk only the dataset's blobs |
| After a flash error, writes resumed only with the next change to the cache, so blocks could stay in memory | Product | A timer resumes them |
| ThreadSanitizer cannot see the atomic operations of libcrypto | Tests | A suppression |

The last appeared once in a run. Eight concurrent first handshakes with a source server then gave a report in
31 of 40 starts, and none with the suppression. Caching the certificates' extensions at start was not
enough to rely on, because one report came from OpenSSL's lock-free hash table instead. The price is
that a real race on a buffer that libcrypto accesses goes unreported.

With 14 workers on six cores, two PyTorch tests exceeded their 300 s timeout. Each server has a session
of its own, and so its own scheduler group, while the test processes share one.
