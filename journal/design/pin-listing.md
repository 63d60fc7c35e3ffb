# Listing many pins

## Problem

`pin list` took 91 s for 131,072 pins. The service scanned and sorted all pins for each page of 8,000, and the client repeats the
listing at each metadata node if a pin looks stale.

## Design

The cursor is now a position in the catalog: first the named pins by dataset, then the process pins by key. The client sorts.

The catalog orders `a-b/` before `a/`, unlike the names, so the earlier cursor could not be kept. The new one starts with a slash. Each release
restarts the listing at the other's cursor, so a failover during an upgrade can repeat pins, which this client removes, but omits none.

## Measurements

`python -m bench.collection` lists 131,072 pins of lost hosts, with two metadata nodes. These are single runs on 32 cores with a load average of 70 to 90.
The target of 2 s is missed.

| Pins in a catalog record | Serial listings for stale pins | Concurrent ones | Also narrowed range reads |
|--:|--:|--:|--:|
| 8 | 9.9 and 11.2 s | 8.1 s | 8.5 s |
| 1 | Not comparable: the records had other ids | 65 s | 60 s |

In the run of 11.2 s, etcd used 13.5 CPU seconds, the metadata nodes 5.1 and the command 1.4. etcd's JSON gateway needs 23 ms for a page of 384 records with 8 pins each,
so one scan takes 1 s, and stale pins need three. Before the listing began, the metadata nodes' own scans for lost sessions already kept a core of etcd busy.

A wrong guess: etcd counts a whole range for each page, so ending each read at the previous page's common key prefix should have helped. It did not, and was removed.

The remaining options are to take staleness from the other nodes' member lists instead of two more scans, to scan key ranges concurrently, and to use etcd's gRPC interface.

## From the metadata node's copy

The listing now comes from `PinGroupCache` ([whole-job-control](whole-job-control.md)). Its first page refreshes the copy, and the cursor names the metadata node, so another one refreshes its own.
At a load average above 100, with a cold copy and only stale pins, 131,072 pins took 8.3 s by 8 and 7.3 s by 1, instead of 60 s. Those of a running job took 2.5 s, with 0.2 CPU s of etcd.
The target of 2 s is still missed. Stale pins are listed three times, and the client sorts and compares each listing.
