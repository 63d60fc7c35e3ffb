# A recovery starts an unused range of numbers

## Problem

After the restore of a backup, a version number could get other content. The search for lost numbers grew to five sources: the replaced
catalog, keys that survived an interrupted recovery, each metadata node's memory, the nodes' pin reports, and the index. It cost a wait before
the first commit, placeholder records, and two guards in the gateway. [It could never be complete](../bugs/known-c2-restore-reuses-version-number.md):
a restored snapshot equals a source whose etcd alone was lost.

## Options

| Option | Result |
|---|---|
| N + 1, with more evidence | Wrong whenever no process survives |
| A fixed gap | Two restores of one backup choose the same number |
| A gap for each elapsed millisecond | Trusts the clock, and 12 digits last 31 years |
| A random 64-bit number | Loses the order, which `latest`, retention and the stored keys need |
| The highest known number + 10^8 + random(10^9), chosen | Reuse needs 10^8 lost versions, or a lost recovery and a probability of K/10^9. At least 900 recoveries, about 1,600 on average |

The range is one field of the epoch record, and applies to every dataset, because a lost dataset leaves no trace.

## Corrections of the design

- **`highest_number` must include the gap.** Directly after a restore to version 1, the gateway saw one version and none deleted, and would continue a
  download of the lost version 2 through `latest`. The listing now reports at least `first_version - 1`.
- **Exhaustion refuses commits, not `recover`.** A refused recovery would make all data unreachable, so the range is clamped above the last key.
- **A retried retention request looked for its record at sequence + 1,** which no longer exists after a recovery. It reads the next stored record.
- **A dataset's creator** was set by version 1, or after a flag for placeholders. It is now set by the first commit that has a publication time.

## Cost

Long numbers: 16 metadata tests, several cluster tests and six fault scenario files assumed N + 1. The simulation's oracle and the history checker only
compare numbers, and needed no change. After a lost recovery, new numbers can be below the lost ones. A restore of etcd and the source together, without
`recover`, equals a restart and still reuses numbers.

Tests: `NumberRangeTest`, `NumberRangeRaceTest`, `test_restore_without_the_catalog_reuses_no_number`, `tests/cluster/test_long_numbers.py`.
