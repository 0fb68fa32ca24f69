# A position names the record before it

## The problem

Release 0.2.0 inferred whether `OFFSET@HISTORY` was valid from [timelines](timelines.md) and their ceilings. Each gap in that inference was a known issue.

| Symptom | How we knew | Cause |
|---|---|---|
| A stored position skipped records after a revert of all machines with their memory | `restore_follow.py --revert-continuity` | Such a revert starts no timeline |
| A position failed after 64 reboots, or after 8 and a trim | Reading | The lists of timelines are bounded |
| Follows of intact partitions ended after a recovery | `RecoveryNumberTest` | A raised history version says only that the stream *may* have changed |
| A follow of a deleted stream got `HISTORY_CHANGED` after a power loss | Seed 9174276 | The delete removed an index entry while a worker looked it up |

## Options

| Option | Verdict |
|---|---|
| The preceding record's timestamp | Not enough. A transaction's records share it, so the loss of an earlier record can move another of them to that offset. |
| Its checksum | It costs 4 bytes in every `RECORD` frame, and indexes of formats 1 to 4 have none |
| Its transaction id | The index lacks it, so every opening would read a record from the log |
| A hash chain over the stream | Exact even if equal stamps follow different records, but it costs 8 bytes per index entry and a migration |
| **The timestamp, and the record's ordinal among those with that timestamp** | Chosen. Clients derive it, and the index has it. We call it the *stamp*. |

The leader now resolves every start, because only it has the index. Clients and gateways decide nothing, and clients cannot decode the branch.
A token names no partition, so it survives a split whose children inherit the recovery number and the timelines. It names no log position, so it
survives a move of old records if their timestamps stay available. It has the cluster's id without the incarnation: a copy of a cluster is judged by
its records, and a cluster with a new id refuses every position.

## What the released interfaces forced

We had planned one opaque token, and the deletion of the check by ceiling and of `onHistoryUpdated`. That was wrong. The released WebSocket example and the command line
combine the history of `opened` with later offsets. Take a history from before a reboot, and an offset after it: the follow has either continued through
the reboot, or has had a record that a restore lost. The inputs are equal, so those programs need both the ceiling and the event. For the same
reason `first_history_after_reboot.py` could never pass safely, and `position_after_reboot.py` replaces it.

So the syntax stays `OFFSET@HISTORY`, and the history holds the offset of its own stamp. `getHistory()`, `Follow.history` and event ids name the latest record, which
makes programs that store them exact without a change. The history of a first opening names the tail, for a second lookup if the start is in the
middle of the stream. One that is combined with later offsets still misses a revert with memory to a state after the opening, once the stream has grown again.

| Decision | Reason |
|---|---|
| A bare offset past the tail still waits | The command line and both clients document that, and it proves no loss |
| A position with a history past the tail fails, unless its follow was waiting there or it is from 0.2.0 | Otherwise its follow has had those records. The two exceptions have an unknown stamp, so they need no flag. |
| A recovery of the partition refuses even a matching stamp | That is documented, and it tells the application that transactions may be incomplete |
| A match must not be newer than the history's timeline | Two restores of a backup that is over a week old continue from one clock, so both can assign the ceiling plus 1. This is from reading; the test forges the token. It does not cover a position from a second lost timeline. |
| Reads keep the check by ceiling | A stamp would cost every snapshot one lookup per stream, and a read is short |
| 18 digits mean the first timeline | Only libraries older than data format 5 shortened later timelines so. This removes all avoidance of collisions in the history's byte. |

A follow that starts past the tail, or inside a transaction that an earlier format has trimmed, cannot know its first ordinals. Those stamps count only under an unchanged history version.

Equal stamps imply equal records unless one earlier transaction has vanished and another with as many records has appeared. Only a restore from
snapshots of a running cluster can do both.
