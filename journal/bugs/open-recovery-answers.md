# Three wrong answers around a recovery

Model-run tests found these at ceeaef75. They are **open**: no fix has been tried, and the suite has no test of them.

| Trigger | Result | Cause |
|---|---|---|
| Two histories exist, a plain `recover` runs with the catalog of one, and `--accept-loss` merges them later | `latest` is the abandoned history's version, although it was committed earlier | The plain recovery deletes the other history's branch mark without merging it. The merge then takes that history for an earlier epoch |
| etcd and the source both restart on old disks, and the current source disk returns | For up to 6 s, `latest` omits acknowledged versions | The catalog is compared once for each generation of etcd, on whichever disk is attached. Only the check every 5 s repeats that |
| An operator releases a host's pin, and `recover` follows | The pin is listed again, and keeps its version | Only the catalog records the release, and the recovery erases those keys |
