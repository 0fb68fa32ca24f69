# Where retention rules are kept

## Problem

Release 0.1.0 logged each rule in every partition, and listed those of partition 0. A change that timed out while partition 0 had no
majority emptied 237 of 300 streams, and the list showed no rule. Each partition also kept an equal share of `max_bytes`, so a limit of
100 MB deleted records from one stream of 10 MB. `RetentionTest` reproduces both faults on that release.

## Stale leaders

The rules are now in the controller's metadata. That alone is not enough. A leader can have old metadata, and a trim that it has
appended can commit long after the rule was removed.

| Option | Verdict |
|---|---|
| Acknowledge once every reachable node has the metadata, as for tokens | An unreachable leader goes on trimming. |
| Leases | They rest on clocks, and do not cover a trim that is already in a log. |
| Log the version in each partition, and ignore older trims | Correct, and trimming would survive an outage of the controller. It adds replicated state that a recovery with data loss can roll back, and size limits need a poll anyway. |
| The controller polls the leaders, and permits each round (chosen) | No state in the partition. Nothing is trimmed while the controller has no leader, which is also when no rule can be changed. |

Only the last was built. A change waits for all partitions only if it keeps more than before, so a first or tighter rule still frees
space while a partition is down. Until a relaxation is confirmed, the list also shows the superseded rule. Without that, a removal that
timed out would again leave a rule that is enforced and not listed. For the same reason the list is a confirmed read at the controller.

**A wrong guess:** a repeated call could recognize its own effect by comparing rules. One of the first 300 seeds never finished a
command. With that comparison, two commands for one prefix can overwrite each other for ever while each waits for its confirmation.
The policy now keeps the ids of its last 128 changes.

## Size limits

The first idea was that leaders report totals now and then, and that a stale total is merely too low. It can also be too high: after a
delete, or when bytes that never existed together are summed from reports of different times. So a leader subtracts the trims that no
checkpoint has stored yet, and the controller counts only bytes that were in two consecutive reports. One race remains, and the docs
state it: a delete does not cancel a permit that was computed before it.

Totals are histograms by timestamp, of at most 1,024 buckets. Buckets by age, as in 0.1.0, cannot split an old burst, and timestamps can
now jump. Buckets are therefore bounded by bytes, and each byte is counted at or below its timestamp, so an error only keeps more.
`SizeLimitTest` bounds that at 2% of the total for ascending, descending and random input, and 4% under steady trimming.

## Mistakes in a command

An edit that names one limit could replace the rule with a notice, be refused, or keep the other limits. A script would not read the
notice, and a refusal makes the most common edit fail. The other limits stay, with a notice, and `--replace` gives the old behaviour.
The command line of 0.1.0 sends 0 for limits that were not named and prints no notices, so an explicit 0 that drops one of several limits
is refused. In JSON a size's unit is in the field's name, so a number is accepted, and one below 10,000 gets a notice.

## Migration

Metadata without a policy means that the rules are still in the partitions. The controller copies those of partition 0 in one commit,
and permits nothing before that. The fixture `release-0.1.0-partial-retention.zip` was written by 0.1.0 with one added line, which made
its gateway skip some partitions for two changes. That leaves the same data as a timeout.

## What the tests detect

Each safeguard was removed in a copy of the tree. A fifth of the seeds change rules.

| Change | `RetentionTest` | Seeds 1 to 400 |
|---|---|---|
| A size limit keeps only half | 1 fails | 20 of the first 96 fail |
| A relaxation is acknowledged without confirmation | 4 fail | None fails |
| A poll with a new version does not end a running pass | 1 fails | None fails |
| Trims since the checkpoint are not subtracted | 1 fails | None fails |

The seeds' passes last milliseconds, so only the scenarios guard the last three.
