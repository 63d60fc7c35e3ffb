# Background work with many source endpoints

## Problem

On 899 hosts with 62 source endpoints, the slowest open of a restart herd took 3.2 to 6.8 s at commit 3cccc37, and
0.3 s at 059ee5d. The source got 16,659 to 39,079 requests instead of 694. The roster and the identity checks had been
measured only with one endpoint, where each of these costs is 62 times smaller:

| Work | Cost |
|---|---|
| A node's check of the source | One request, on a new connection, to every endpoint: 1,240 a second in all |
| A read of the roster | A listing of every endpoint, one after another: 1.5 s |
| A write of the roster | A check of every endpoint, and that listing |
| The first open after any session was frozen | A read of the roster, however long ago the freeze was |
| A host's synchronization | Two walks of the whole roster |
| A writer's first upload | One request to every endpoint |

`simulate_opens` reproduces it without any CPU limit: 900 hosts, three metadata nodes, and 62 source servers with
a latency of 20 ms (p99 100 ms). Its opens took up to 6.6 s, so the cause was waiting and not load.

## Each change by itself

Each row enables one change, through temporary switches in one build. Cells are the range of seeds 1 to 3. Times
are those of the slowest open, in seconds. "After a freeze" is the worst of three herds, 3 to 5 s after a client
without a node has closed its version.

| Change | Directly after the joins | After a freeze | After an etcd member's restart | Requests in an idle minute: hosts; metadata nodes |
|---|---|---|---|---|
| None | 3.3 to 6.0 | 5.6 to 6.4 | 3.2 to 3.5 | 73,000; 7,700 |
| A node checks one endpoint | 3.8 to 5.8 | 6.2 to 6.5 | 3.1 to 3.5 | **1,200**; 7,800 |
| Endpoints are listed concurrently | 0.45 to 0.82 | 0.17 to 0.41 | 0.32 to 0.36 | 72,000; **13,000** |
| Control records on one endpoint | **0.14 to 0.17** | 0.03 to 0.08 | **0.10 to 0.18** | 71,000; **2,200** |
| Polls follow the fence; nodes have their own | 4.7 to 6.1 | **0.002** | 3.1 to 3.6 | 73,000; 7,700 |
| All four | 0.003 to 0.21 | 0.002 | 0.15 to 0.29 | 1,200; 2,200 |

Concurrent listing alone misses 0.5 s after the joins, and raises the load: the roster's poll had been too slow
to keep its interval. It stays for the listings of blobs. Of the remaining 2,200 requests, nine tenths are each
metadata node's check of every disk, which does not grow with the hosts.

The roster is also indexed by boot id. With 4,096 real host agents, the idle metadata nodes used 5.4, 7.2 and 7.5 CPU
seconds in 12 s before and 6.2 to 6.3 after, on a busy machine, so **no gain was measurable**. It stays because the walk
grows with the square of the hosts. The writer's check of only the endpoints that it uses was not measured.

## Real processes

`bench.control_plane --hosts 900 --processes 6 --source-endpoints 62 --secure`, with everything on one 32-core
machine that other work kept at a load average of 23 to 105. Three alternating runs each. Times run to the end of the
slowest operation, and include the 0.3 s over which the operations arrive. The host agents run no source check.

| Operation | 3cccc37 | Now |
|---|---|---|
| Open and close, directly after the first join | 6.7, 7.9, 7.1 s | 0.75, 0.56, 1.32 s |
| The same after a restart of all nodes | 2.7, 2.6, 2.7 s | 0.51, 0.52, 1.20 s |
| 7,200 opens | 0.60, 0.50, 1.51 s | 0.60, 0.65, 1.90 s |
| The same, creating a named pin | 3.9, 8.4, 8.4 s | 1.2, 1.3, 1.5 s |
| The same, while a metadata node and the etcd leader are killed | 8.8, 6.1, 9.5 s | 1.4, 1.7, 2.6 s |

The third row needs no source in either build, and shows the machine's noise. In the quietest run of the new build,
the first three rows were 0.37, 0.32 and 0.36 s. Three later runs, with TLS also between clients and nodes and a load
average of 90 to 150, gave 3.99, 0.56 and 0.40 s in the first row, and 2.82, 0.41 and 0.41 s in the third. Separate machines
have not been measured.

## Decisions

**All control records, not only the roster, are on the first endpoint.** After each election in etcd, the first open of a
dataset lists its records, which would otherwise depend on 62 machines. The price is that losing that one disk loses
every commit record, where it lost one in 62. Hardly any version survives the loss of a disk in either layout,
because its blobs are spread.

**Records are copied once, instead of being read from both places.** A fallback would list every endpoint for ever.
The copy must not come from an old disk, so the catalog's stamp is checked before and after it, and only then does
`control/layout` end the migration. With an empty catalog, a partly migrated source would look like a new one, so every
path to the creation of a cluster migrates first. A cluster that 3cccc37 had written to four endpoints opened, published
and recovered with the new build.

**A node's endpoint is fixed.** Rotating would find a reordered `[source]` table eventually, but leaves a connection
from every host to every endpoint. `doctor` checks all of them. A stopped endpoint had been visible only through the
nodes' checks, so the metadata nodes now report it.

**Two fences.** Every command without a node ends in a freeze. With one fence, the polls would still leave a second
after each in which the opens of all nodes wait for the source.

## Not done

An open that **creates** a named pin is a durable change, and stamps every endpoint: 0.54 to 0.80 s in the simulator,
from 2.2 to 3.4 s. A job's restarts find their pin and need no source. A second chain of stamps on the first endpoint alone
would remove the wait for the others, at the price of two chains in every check.
