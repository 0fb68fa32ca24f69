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

## Trimmed records

The cleaner drops the index entry that a position at the first offset needs. The leader therefore logs that stamp in the `TRIM` or `DELETE` row, and the stream's value keeps it, in 11 bytes.
Retention derives it from the records that it visits anyway. Keeping the index entry instead would keep a chunk per deleted stream, and snapshots carry no trimmed entries.

A stream that an earlier format has trimmed has no stamp until its next trim. Its list of first offsets per timeline is converted to one number, the timeline of
the last trimmed record. An old row that is replayed gets the current timeline, which can only refuse a position needlessly.

## Cost

`tandem bench follows --follows 40000`, alternating with the release. Three nodes and the client shared 4 cores of a machine whose other cores, and at times these, ran other work.
The times are each run's median, in seconds.

| Version | Open | Resume on the same node | Resume on another | Server heap per follow | Client heap |
|---|---|---|---|---|---|
| 0.2.0 | 0.40, 0.40, 0.47 | 0.24, 0.23, 0.24 | 0.22, 0.21, 0.25 | 276 B | 202 B |
| Every stamp from the index | 0.80, 0.72, 0.71 | 0.89, 0.87, 0.80 | 0.79, 0.80, 0.72 | 276 B | 274 B |

We had guessed that a lookup per opening would not matter. It doubled the time, and `FetchBudgetTest` showed that openings then wait for a stalled disk.
A stream now keeps its last record's stamp too, for 8 bytes in memory, 8 more until a checkpoint, and 11 in the store.

The resumed follows of this benchmark have had no record. The release checked nothing for those, which was one of its losses, and so needed no request per follow.
For a follow with a record it needed a linearizable read and a lookup. A match in the current branch now needs neither. To be as fast as the unchecked case, `SUBSCRIBE`
would have to carry the positions in its batches; we have not built that.

No `RECORD` frame and no message between nodes has grown per record. A Java record has two more fields, and a JSON record about 70 more bytes.
