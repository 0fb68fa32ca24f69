# One inconsistent replica stopped its node

## Finding

Independent testers (models) saw nodes exit with "a row publishes offset ..." after [logs had forked](../../decisions/log-forks.md). The hash chain removed that trigger, but any other
contradiction between a replica's state and its log still stopped the node at every start, with all its partitions. If a leader logged the wrong row, both other nodes stopped.

## Cause

An exception of a state machine escaped to the loop. We had believed that a frozen replica must pin the whole log, because its half-changed state cannot say which records
are live. That was wrong: the cleaner reads only the store, which has the last checkpoint.

## Fix

`MachineFailureHandler` takes the exceptions of loading, applying, starting to lead and checkpointing. Failures of the storage still restart or stop the node.

1. The state machine is dropped, and the applied index returns to the checkpoint. The entries since then count as unapplied, and keep only their own segments.
2. The checkpoint is loaded, and the entries are applied again. That repairs wrong memory, as the node's restart used to.
3. After a second failure from the same checkpoint, the replica halts. It votes, but stores nothing and never campaigns. `status` names it.
4. It asks its peers for their applied index each second. Once the leader and a majority of the voters have applied all its committed entries, it saves its entries and
   is emptied, like a forked replica. The leader sends a snapshot, because the entries may fail again.

| Rejected option | Reason |
|---|---|
| Rebuild as soon as there is a leader | An inconsistent leader would replace both intact followers. |
| Take a rising commit index as the evidence | A peer stores up to 4,096 entries before it applies them. |
| Store the halt | A start with a corrected build should simply apply the entries. |

## Limits and cost

If the leader is the inconsistent one, its wrong row is committed before a follower applies it. Both followers then halt with their data, and that partition waits for
`trust-disk`, which keeps the leader's state. No command selects the followers' state instead. An exception in a leader's handling of a message or a timer still stops the node.

The Raft log's hashes are now dropped after a checkpoint, not before it. There are two new message types.

## Tests

`InconsistentReplicaTest` changes stored rows behind their checksums. `storage/inconsistent_replica.py` does so on real processes, where the node of 8fe76806 exits.
With `--leader` it is expected to fail. The simulator and the audit still fail at such an exception.
