# Recoveries that meet a finished split

Three gaps were known from reading the code of [splits](partition-splits.md). No seed had reached them, because the simulator lost a majority only after every replica had caught up.

## A child whose only copy is in its parent

A node misses a split, or gets an old disk back, and the other replicas are destroyed before it has its snapshots. `recover` reported the children as unrecoverable.

| Option | Verdict |
|---|---|
| Put the parent back into the map, as the model does | Wrong if only one child is lost: the parent would serve old data for the other's range. |
| Copy the tables, and give each child its part of the live transactions | A transaction's payload is one range of the log, and its writes find their records by adding up lengths. A child with the first and third write would need a new layout. |
| Drop the live transactions | It loses acknowledged commits whose `PREPARE` the survivor has, and the rest of a partly published one. |
| Restart the parent outside the map, let its usual leader drain and log `SPLIT`, and build the child as in any split | Chosen. The only new rule is the answer of the peers. |

No peer answers a retired id, so the leader gives itself the answer of a peer that has forgotten the transaction: a durable no. That is what the peer would say, because the real split
had settled every transaction. A transaction within the parent commits, with its key. The cost is a case in which the peer restarts from an old disk too, and still has its yes vote. An ordinary
recovery would commit both halves, and this one aborts the halves that have no logged outcome.

The child is built with an empty configuration, so it cannot elect itself. The command's next round sees an ordinary survivor, and restarts it under a new recovery number. A child that inherited
the parent's only voter would serve under the parent's number, which can be below one that the child has had. A grandchild is built directly, with its own range.

A scripted case found an older bug. A survivor outside its group's placement exchanged no heartbeats with the target nodes, so it led alone for ever and refused writes. A node now
also watches the members of the groups that it leads.

## Metadata that lacks a split

`recover` continues from the newest metadata of all survivors. But `trust-disk`, the choice of a fork's side, and a revert of the controller's machines can all continue from an older version while a node knows a later one.
The next split then took the same ids for another range, and the node that knew better adopted a map without its partitions.

| Option | Verdict |
|---|---|
| Skip a block of ids at each recovery | There are 32,768 ids, a revert is not announced, and the map still loses the children. |
| Refuse metadata that lacks a known split | The node then misses revocations, and a controller that it leads never learns the version that it must repair. |
| The node publishes the union in a new epoch | It would undo whatever the controller has committed meanwhile. |
| Derive ids from the parent's, keep known splits, and let the controller commit the union | Chosen |

With `n + 2p` as the first child of `p`, a parent determines its split in every history. Two histories can then differ only in how far they have got, and their union is two bit sets.
A node sends them once per term of the controller. If they differ at one metadata version, the controller adds what it lacks, and gives all splits a new version. That also reaches a node which has skipped
a split because it already had that version number from the lost history.

The price is depth. A cluster that was founded with 48 partitions can halve each range 8 times, to 1/12,288 of the hashes, and 1,000 nodes need 7. Before, one range could be halved until it had one hash.
Splits of data format 6 keep their consecutive ids, and the tree starts above them. Such a split is not restored under its own ids if a recovery loses it.

One case remained (KN14). Every node that knew of a split was down and was not named as lost, the controller was rolled back, and `recover` restarted the parent from an old disk. When those nodes returned,
the children won, and the parent's later commits were lost. [`recover` now waits for every member](../bugs/recovery/recovery-ignores-silent-split.md).

## A continuity file that cannot grow

Mapping all 32,768 slots at the start would take 2.4 MB of `/dev/shm` per node, and a container has 64 MB. Instead a split, and also a move, reserves its slot before it creates a replica, and tries again at each tick.
The extension had reopened the file by its path, so after a deletion it continued in an empty file. It now uses the open one.
