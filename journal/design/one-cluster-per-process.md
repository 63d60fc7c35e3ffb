# One cluster for each process

## Problem

Version numbers repeat across clusters, and checksums only prove that bytes match the manifest that was opened.
Two mistakes in `client.toml` therefore gave wrong bytes with exit code 0:

| Mistake | Result |
|---|---|
| `metadata` named a node of each of two clusters | 4 of 8 runs of `cat` read each cluster's version 1 |
| `node_socket` was the node of another cluster | `cat` read that cluster, `pin create` used the first, and `doctor` passed |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A required `cluster_id` key | Every existing configuration would break, and an optional key fixes no default |
| Keep the id of the first reply | One process is consistent, but the ranks of a job are not |
| Wait for every metadata node | One dead node stops every new client |
| Each client compares its node with a metadata node | Connections to the metadata service would grow with processes instead of hosts |
| **Compare all that answer, then name the id in each request** | Chosen |

The id is the request's payload, which control messages did not use, so no table changed and the server checks it in
one place, before the request has an effect. A node returns its id with the addresses at which it resolved it. If they
include the client's, the client adopts the id, at the cost of one call on the local socket.

## Costs and limits

- The first call of a process without a node takes one more round trip, and 1.4 s more while a metadata node is silent.
- If only the wrong address answers within that time, the process uses the wrong cluster, though only that one.
- Heartbeats do not name the id. A node whose `metadata` names two clusters is listed by both, but serves no open
  while both answer.
