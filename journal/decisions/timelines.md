# Timelines: telling a restore from a reboot

The section on follows is superseded by [positions](positions.md).

## The problem

After a cold backup is restored and the machines reboot, every disk is exactly as it was after a plain reboot at the time of the backup.
No node has evidence of a loss. Only two parties can have it: a client that has read beyond the backup, and a partition whose copy is
newer than another's. A plain reboot must neither end follows nor need an operator.

## Follows

| Option | Verdict |
|---|---|
| Raise the epoch if the continuity file or a new address shows a restore | Not built. It misses a restore in place with a reboot. |
| Raise the epoch after every unanimous election | Not built. Every power loss would end all follows. |
| Refuse an offset beyond the tail | Not built. The stream soon grows past it. |
| The client sends its last record's timestamp | Not enough. Released clients and positions that are already stored lack it. [Added later](../bugs/recovery/follow-skips-after-revert.md) for reverts that start no timeline. |
| Name each stretch between two such elections, and remember where it ended | Chosen. A position is checked only if its timeline is not the current one. |

The start of a timeline follows from a mark in the Raft configuration, in the same entry that gives out proofs. A flag in the leader's memory would be
lost if that leader died before it had logged the timeline.

The id is random, because two restores of one backup would reach the same count. Released clients carry one byte, into which the id is folded. That is exact
for a position from the backup's own timeline, and collides with a probability of about 1 in 255 for one from a timeline that the backup never had.

The simulator's power losses found two kinds of follows that ended although nothing was lost:

| Case | Seeds of 2,000 that still failed | Change |
|---|---|---|
| A follow waits past the tail, which looks like a lost record | 19 | The gateway says so at the opening, and the client then claims no record. A released client's follow still ends. |
| The stream gets a record after the reboot, and is then trimmed exactly to the follow's offset | 8 | A stream stores its first offset in each of its latest 8 timelines. |

I had taken the second case for too rare to matter. My first fix covered one reboot, in spare bits, and seed 6869 then had two. After more than 8, such a position gets a needless `HISTORY_CHANGED`.

The check compares the number of records at the end of the timeline. In a snapshot of a running cluster, a transaction in doubt may have aborted in the lost
history and commit in the restored one. A position that lies among the records of those last milliseconds can then be accepted wrongly.

## Transactions

| Option | Verdict |
|---|---|
| Refuse if a witness knows that all disks of a group are old | Not built. Stamps are saved once a second, so close snapshots pass. An idle cluster that was copied node by node would be refused. |
| Roll every partition back to a common timestamp | Not built. The store cannot go back before a checkpoint. |
| Log which entry of each other partition the rows rely on, and compare | Chosen. It does not depend on the time between the copies. |

A partition cannot know who relies on the entries that it has lost, so it must ask all others. Taken literally, one node that stays down after a power loss would
stop every partition. So the comparison runs in both directions, and a partition is skipped if half of its voters have no proof and have not voted. The later of the
two then finds any conflict, and refuses.

A participant of three or more partitions hears only from the coordinator, which may not have logged the other votes. The coordinator therefore passes the other
entries on. That is quadratic, so above 32 participants it commits its own dependencies first.
