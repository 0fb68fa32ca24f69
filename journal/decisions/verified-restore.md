# A restored cluster serves only after it is verified

## Problem

Partitions compare their dependencies at the start of a [timeline](timelines.md). After a power loss, one dead node must not stop them all, so the comparison skips partitions that await an election, and
[gives up after 10 s](../bugs/recovery/reboot-waits-for-unavailable-partitions.md). Five nodes that were copied at different times therefore served halves of transactions while two of them had not started.
Data of format 4 has no dependencies, and served them for good (`unchecked_backup.py`).

## Options

| Option | Verdict |
|---|---|
| Compare strictly after every election without proof | One dead node would stop the whole cluster after a power loss. |
| Infer a restore from new addresses or old stamps | It misses a restore in place, and is one more guess. |
| **The operator states it** | Chosen. `disk set-cluster` is [required anyway](stated-identity.md), and marks the disk. |

A leader on a marked disk starts its timeline with the status `RESTORED`. Like a logged conflict, that status needs an answer from the leader of every other partition.

Our plan was that each leader only reads its own disk's mark. But replicas move while a partition waits, so an empty node could take over and time out. The status is therefore in the log, and later timelines inherit it.

The mark must end, or each later power loss would be treated as a restore. We first meant to collect the timelines of all local replicas across the loops. A route already says the same,
because only a serving leader has one, so a node clears its mark once it has a route to every partition.

`partition recover` overrides the wait only if some partition has no surviving replica. Otherwise it restarts the groups of the lost nodes, and the comparison then finishes by itself.

## Old formats

`disk set-cluster` refuses a format below 5 without `--accept-data-loss`. The format's number alone is not enough: a start that exits for want of that command has already raised it. Such a start stores no
join list, so a missing list is refused too. The number is still checked first, so that a refusal leaves a backup readable by its own release.

## Cost

A move or a restore needs all its nodes before anything serves. A restore in place without the command still has the inputs of a power loss.

## Tests

`RestoreTest` starts marked disks late, and loses one for good. The simulator's cluster copies start marked disks in a random order, with power losses.
