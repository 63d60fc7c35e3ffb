# Reads waited 37 s for a full and overloaded source

- **Found by:** `./dev chaos --fault overloads` with seed 1, at cd66f999. **Open.**
- **Symptom:** In `overload_full_source`, a mount's read took 36.8 s, where the rule allows 30. It returned the right bytes.
- **Evidence:** From 38 s into the overload until its end at 75 s, reads of `shards` waited on all four hosts, through the library, the gateway and the mount.
  Opens and other reads continued, the flooding job completed a read every 15.4 s, and the low-rate job's reads took at most 4.1 s. So the source served other queues.
- **Cause:** Not isolated. The waiting job may have spent its share of 1 MiB/s on other requests.

| Code | Longest wait of a background client, s |
|---|---|
| cd66f999, all four overloads | **36.8** |
| cd66f999, this one alone, seeds 1 to 4 | 15.1, 7.7, 15.2, 10.2 |
| 1f1213b, this one alone, seeds 1 to 4 | 11.8, 9.9, 12.1, 9.4 |
| 4078428e and 537417fd, all four overloads | Below 30 |

The later runs sought a reproduction, and do not cancel the failure. They are too few to exclude a regression. It has no expected failure, because no deterministic case is known.
