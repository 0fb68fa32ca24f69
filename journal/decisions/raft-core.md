# Our own Raft core

## Problem

A node runs dozens of Raft groups that must share one log, one fsync and one session per peer, and
all of it must run in the deterministic simulator. Entries are 1 KB to 24 MiB, and nearly all of
their bytes are payload that should be written once and never held on the heap.

## Options

| Option | Outcome |
|---|---|
| Apache Ratis | Not run. One log and several threads per group. |
| SOFAJRaft | Not run. Several queues with threads per group, and its own timers and randomness. |
| MicroRaft | Not run. Injectable, but it flushes inline and keeps entries on the heap. |
| Own core that returns a batch of effects, as etcd's does | Not built. The batch would carry entries, or references that the caller resolves again. |
| Own core that sees only indexes, terms and configurations | Chosen. |

The core (`raft` module) stores one record per term and per configuration, not per entry. It tells
the caller which follower needs which index; the caller (`server.replication`) owns the bytes, the
window and the lanes. An entry is the same record on the wire and in every log, so a leader copies
it from the log's memory into the message, and a follower appends it from the message.

Durability is one callback, `runWhenDurable`. Vote requests, votes, acknowledgements and the
leader's count of its own log all go through it, so there is one place to get wrong, and one for the
simulator to break on purpose (`SYNC_BEFORE_ACKNOWLEDGE`).

## Departures from the paper

| Rule | Reason |
|---|---|
| No heartbeats per group | See [raft-liveness.md](raft-liveness.md). |
| Vote floor | A replica that discards its log (removal, rebuild, snapshot import) persists the id of its last entry, and votes for no older log. Keeping only the term and the vote is not enough: A and C commit an entry, C is removed and later added again empty, and B, which still has the old configuration, wins with C's vote. |
| Epochs in appends | Responses repeat the epoch, so the rejections of an abandoned pipeline are ignored without comparing indexes. |
| The match index can fall | A rebuilt follower holds less than it acknowledged. The floor covers the gap. |
| Each entry carries a commit index | It costs one byte, and a restarted replica applies most of its log before it has a leader. |
| A follower tracks its own match index | A heartbeat can then carry the leader's commit index as it is, on any lane. |

Membership changes one voter at a time. Joint consensus would save one entry per replica move, which
is nothing beside the copy of the data. A change waits until the leader has committed an entry of
its own term. A member whose own removal is uncommitted still campaigns: a leader writes its disk in
parallel, so it can lose that entry in a crash while the removed member holds the only copy.

## Evidence

`RandomizedRaftTest` loses, repeats and reorders any packet, and checks election safety, leader
completeness and state machine safety after each of 6,000 steps, on 200 seeds. Rules were removed
one at a time, to see which tests notice:

| Rule removed | Scenario test | Randomized test |
|---|---|---|
| Vote only for an up-to-date log | fails | fails at seed 0 |
| Commit only entries of the current term by counting | fails | passes |
| Vote floor | fails | passes (it discards no log) |
| One membership change at a time | fails | fails at seed 198 |
| No change before an entry of the term commits | fails | passes |
| A member with an uncommitted removal campaigns | fails | fails at seed 120 |
| A sync of an earlier term triggers nothing | passed; a scenario was then added | passes |

So random runs alone would have missed four of the seven.

`ReplicationFaultTest` runs the core with the real log and checkpoints on simulated disks, under
kills, power loss, pauses, hung disks, one-way cuts, resets and membership changes. Without
`SYNC_BEFORE_ACKNOWLEDGE`, 14 of its seeds 0 to 59 lose a committed value, the first being 0, 5 and
10. With it, seeds 3,000 to 4,999 pass.
