# Measuring lost time

**Problem.** The stall fraction counts a repeated step as computation. `frequent_failures` had 4.5% stall at 1f1213b, but took 174 s for
119 s of steps. A save also cost the harness's ranks nothing, because they generated its bytes on the publishing thread.

**Decision.** `lost_time_fraction` is the wall time beyond the job's computation and its restart delays. A job that was killed or timed out
is credited with its completed steps, since `step_count` would give it a negative loss.

| Option for a save's cost | Result |
|---|---|
| Copy an unrelated buffer of the same size | Not built. The published bytes would not be the copied ones, so a system that reads the state too late would pass |
| Generate the state inside the step | Not built. Generation would count as blocking, which a real job does not pay |
| **Generate the next state in the background, copy it at the save, publish the copy** | Chosen. It needs twice the host's share of the checkpoint in memory. The generation is predicted, and made again if another job has published meanwhile |

**A gap that this closed.** After a restart, rank 0 chose the step from a listing, and each rank then opened `latest` by itself. A commit of
the killed job between those calls gave the ranks different steps, and each verified its bytes against its own version, so nothing
failed. The ranks now open until they agree, and resume from that version's step. This was found by reading, and not observed.
