# Detecting an old disk

A disk restored from a copy has forgotten votes and acknowledgements. It must not vote, but a false alarm
destroys a replica, and after power loss on all nodes it could destroy a majority.

## The rule

A *stamp* is (start count, run id, synced log position). A node issues one only for durable state. A disk is
old if a stamp from another run is ahead, in either number, of what this run recovered.

| Detail | What goes wrong without it |
|---|---|
| The position is the synced one | Power loss drops unsynced bytes on every node, and all quarantine themselves. |
| The start count rises only after the check | An old disk restarts a few times and overtakes its past. |
| The position is checked too | A copy from the same run has the same start count. |
| The run id | A witness's memory of the current run is always ahead of the recovered state, so only the first answer could be checked. With it, a witness that was down at the start is believed later. |

Waiting for a majority of witnesses would close more of the window, but the first node to start after a total
outage could then not count its start, and a group would need more than its own majority to recover. The node
waits only for witnesses that it can reach. The remaining windows are in `docs/cluster.md`.

## Where witnesses keep stamps

The first version wrote them to the key-value store every 2 s. The store has no write-ahead log, so each save
flushed the memtable and made a table file, along with whatever a checkpoint had written so far. This was found
by reading, not measured. Stamps now go in the small identity file, once a second and only after a change. Only
a replica peer's position or any node's start count causes a save, so writes end when the load ends.

## Recovery

Every case (old, replaced, corrupt) throws `CorruptionException`, and the host quarantines the data and starts
a new node. Resetting a running node in place would have needed a shutdown path in every state machine, used
only in the rarest case.

## A node that is back before the election

Seed 26742 lost acknowledged records. A leader's disk went back by 88 ms, less than the interval of the stamps. The node was back 6 ms
after its kill, and won with the vote of the replica that lacked the entries, although the replica that held them was reachable.

| Option | Verdict |
|---|---|
| State the window, and keep such a node down for 1 s in the simulator; a real JVM takes longer to start | Committed, and reverted within minutes. It made the test weaker to fit the product. |
| A stamp in every write to a session | Not built. It closes the window, but costs bytes and a comparison on the hot path. |
| Ask every reachable replica for its last entry, and use that as the floor for votes | Not built. It needs a new message, and a timeout in case that replica dies. |
| A restarted replica neither votes nor campaigns until it hears a leader or 1 s has passed | Chosen. A restart of one node loses nothing by it, and a restart of all takes 1 s longer. |

The window is narrower, not closed: [cluster.md](../docs/cluster.md) states what is left. The change shifts every seed with a restart,
so that seed's passing proves little; `ElectionTest` checks the rule.
