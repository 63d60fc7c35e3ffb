# Making the read engine smaller

**Problem.** Loading announcements and declining had grown `src/read` from 6,438 lines at 3cccc37 to 6,869, without tests. The aim was fewer than before.

## Removing mechanisms

The guess was that deadlines and declared groups had made more mechanisms redundant. Each was switched off under the 246 tests of `read_test`, and six also in
nine simulated herds of 64 and 256 hosts, with one seed. The switches were not committed.

| Without | Failed tests | Other effect |
|---|--:|---|
| A redirect's preferred parent, upload cost and renewal, together | 2 | An undeclared herd takes 6.35 s instead of 5.15 |
| Refreshing stale progress reports | 4 | It takes 5.50 s |
| The refund of hedges past failed nodes | 3 | None |
| An owner's completion of an abandoned fetch | 4 | None |
| Telling an unreached owner about a read | 2 | |
| A new host's redirects to former owners | 1 | |
| The second-ranked host when the source is silent | 3 | |
| Asking the host that bypassed the owner | 2 | |
| Bypassing a backlogged regional node | 0 | Undeclared herds take up to 4% longer |
| Progress of queued reads by job | 0 | Not measured again. It had fixed a read of 1.39 s |
| Small replies on a slow link; suspending declines; retrying a skipped owner | 0 each | Not measured again. See [declining-owners.md](declining-owners.md) |
| Direct connections for frequent small reads; suspending the bypass | 0 each | Not measured |

None was removed. The last four rows lack a test, which is no evidence that they are redundant. The pacer, the group tracker and the grid had lost earlier.

## Removing duplication

| Change | Lines after it |
|---|--:|
| A subscription opens its own transfer. Calls to owners, hint handlers and the dependencies of `serve` are each written once | 6,614 |
| A route is planned in one pass, and the flow queues have names instead of an enumeration | 6,519 |
| [Origins of loaded blocks](tier-attribution.md), which is new | 6,559 |
| The source is no hop kind. One function waits for late progress. Eleven repeated includes are gone | 6,527 |
| Three generic headers move to `src/base` and `src/rpc`, and one function is split again | 6,432 |

The nine herds gave identical output after each step. Hop kinds fell from 9 at 3cccc37 to 7. **The directory is smaller than at 3cccc37 only because 99 lines
moved.** With them it has 93 more.
