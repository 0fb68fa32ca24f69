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
| Its transaction id | The index lacks it, so every opening would read a record from the log |
| A hash chain over the stream | Exact even if equal stamps follow different records, but it costs 8 bytes per index entry and a migration |
| The timestamp, and the record's ordinal among those with that timestamp | Built first, because clients can derive it. It was wrong; see below. |
| The timestamp and the checksum | Equal records of one transaction share both, and indexes of formats 1 to 4 have no checksum |
| **The timestamp, the ordinal and the checksum** | Chosen, for 4 bytes in each `RECORD` frame. The index has all three. We call them the *stamp*. |

We had assumed that a timestamp names one transaction, as a Raft term names one leader. But a leader whose clock is behind its inherited ceiling assigns the ceiling plus 1, plus 2 and so on.
Two leaders that start from copies of one log therefore assign the same timestamps to different transactions. We had foreseen that only for two restores of an old backup, and excluded it by comparing
timelines. The simulator's restore of all nodes then found a lost record whose position resumed, after a reboot and a revert with memory. That was one seed; 2,400 others had not shown it. The checksum covers the transaction id, and
replaced the comparison of timelines. `RestoreTest.otherRecordWithTheSameTimestampIsRefused` stages it.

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
| Reads keep the check by ceiling | A stamp would cost every snapshot one lookup per stream, and a read is short |
| 18 digits mean the first timeline | Only libraries older than data format 5 shortened later timelines so. This removes all avoidance of collisions in the history's byte. |

A follow that starts past the tail, or inside a transaction that an earlier format has trimmed, cannot know its first ordinals. Those stamps count only under an unchanged history version.

Equal stamps name the same record, but it is no hash chain. The earlier records can differ if that transaction has committed in both histories with the same timestamp and offset,
after other transactions with as many records. It must have been in flight at the backup or at the restore.

## Trimmed records

The cleaner drops the index entry that a position at the first offset needs. The leader therefore logs that stamp in the `TRIM` or `DELETE` row, and the stream's value keeps it, in 16 bytes.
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
| 0.2.0 again | 0.46, 0.43, 0.42 | 0.26, 0.26, 0.24 | 0.24, 0.23, 0.22 | 275 B | 202 B |
| The last stamp from the stream, before the checksum was added | 0.44, 0.43, 0.42 | 0.43, 0.51, 0.47 | 0.47, 0.42, 0.45 | 283 B | 274 B |

The slowest single resumption of the last row took 0.92 s, and that of the release 0.37 s.

We had guessed that a lookup per opening would not matter. It doubled the time, and `FetchBudgetTest` showed that openings then wait for a stalled disk.
A stream now keeps its last record's stamp too, for 8 bytes in memory, 8 more until a checkpoint, and 16 in the store.

The resumed follows of this benchmark have had no record. The release checked nothing for those, which was one of its losses, and so needed no request per follow.
For a follow with a record it needed a linearizable read and a lookup. A match in the current branch now needs neither. To be as fast as the unchecked case, `SUBSCRIBE`
would have to carry the positions in its batches, which [it now does](batched-resumption.md).

No message between nodes has grown per record. A `RECORD` frame has 4 more bytes, a Java record three more fields, and a JSON record about 75 more bytes.
