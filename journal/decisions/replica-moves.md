# Moves that never cost a copy

A review of release 0.1.0 found no fault in Raft, and five in the code that moves replicas. Each has a test that fails on that
release. The figures are from the simulator unless they say otherwise. Zones are in [placement.md](placement.md).

## A replica that moved back was deleted

A node deleted a replica as soon as its own metadata no longer named it. It acts on a version only after a store flush, so with a slow
flush the replica had meanwhile moved back, and voted. The loss of one more disk then lost acknowledged records (`ReplicaMoveTest`).

| Option | Verdict |
|---|---|
| Skip the deletion if a newer version is waiting for its flush | Not built. The newer version may not have arrived. |
| A leader adds a learner only after that node has stored the new placement | Not built. It is safe, but a slow store then delays every move to it. |
| A replica id in the placement, the configuration and the replica's stored state | Not built. It needs three formats, and a rule by which a replica that keeps its log takes a new id. |
| Tell memberships apart by entry id | Chosen. |

The log already numbers memberships: each starts with the entry that adds the learner, and a replica has that entry before it votes. A
node asks the leader, which confirms its leadership and names a committed entry at which the node is no member. The node deletes a replica only
if it has no later entry. The comparison is by term and index, because an old replica can have uncommitted entries at higher indexes.
Since the answer needs a majority, a node that returns after a long time keeps what may be a group's last copy.

The first version made `node drain` wait for the deletions. A drain of a node with a stalled store then never ended, so the command
ends with the last move, a few round trips before the last deletion.

## One start on an empty mount point retired the volume

A new disk at a member's address retired that member at once. With two such nodes in one replica set, the intact volumes were
quarantined when they came back. The old disk is now *displaced*: its replicas are rebuilt, but its messages still count, and it takes
its address and its drain state back when it answers there. It is retired when no placement names it, or by `partition recover`.

On real processes, three of six nodes started empty and then on their volumes: 0 of 2,000 records were lost, and nothing was quarantined.

Writing the seeds' fault showed a gap in the first version, by reasoning. Successors of displaced disks have few replicas, because their
shared groups have no leader, so the balancer would give them others. Two mount points could then be a majority of a group that had never
depended on both volumes. A successor now receives only its predecessor's replicas until that one is retired.

A directory that has fully replaced a volume is a disk like any other. Mounting the volume over it is the loss of one disk.

## The order of a move's steps

`MoveStep` is a function of the placement, the committed configuration and liveness. A permit used to cover one step, and each step waited
for a tick of 200 ms. A permit now covers a term and a placement version, and a step follows the commit of the one before.

| Drain of one of 6 nodes at 8,000 records/s, sampled every 5 ms | Time for which a group has four voters |
|---|---|
| Release 0.1.0 | 195 ms; seconds if the leader is leaving, because its transfer was paced after the promotion |
| Transfer before the promotion, and steps on commit | At most 10 ms |

Joint consensus would close that window, and was not built. A zone loss inside it makes the partition wait, and loses nothing.

A longer permit needed two stricter checks. The controller confirms its leadership before it answers, and a group's leader confirms its own
before it reports the end of a move, because that report can retire a disk.

## A lost voter goes first

A replica without [proof](old-disks.md) counts only in a unanimous election, which a dead voter prevents. So a voter whose disk is lost, or
that has been down for the rebuild delay, is removed first, even without a replacement. The controller records the long absence in the
metadata. The alternative, a message to every affected leader in each tick, would never end while a zone is down, and a new controller
leader would lose the knowledge.

This reverses step 2 in [placement.md](placement.md), and its price is real. Two voters both hold every record, but if one loses its disk, the group
needs `partition recover` even though the third node has returned. One of the first 1,200 seeds found exactly that, with a rebuild delay
of 2 s. `LostVoterTest` checks that the recovery loses no record.

The seeds at first avoided that case, by losing a disk under the short delay only while every group was fully replicated. That also removed every other overlap of a lost disk with an outage
from those seeds. They lose disks at any time again. If one of two voters has lost its disk, `RecoveryOperator` runs `recover`, and the whole history must still pass.
The survivor cannot go on by itself: the other disk may only be unmounted, and two voters that may each continue alone can form two groups.

Returning voters also showed that a leader kept a removed member's request for proof. Added again in the same term, the member got a proof
below its new floor, for ever (2 of 300 seeds).

## Moves that cannot finish

Moves of groups without a leader occupied a node's eight arrival slots. With two of six disks replaced, 57 of 96 partitions were
unhealthy after 20 s; now only the 32 without a majority are. The planner starts no move without a leader, and counts only moves that can
finish. A move also no longer waits for a lost node that stays in its target.
