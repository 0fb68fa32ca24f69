# Recovering a group whose replicas have halted

## Problem

A replica [halts](../bugs/recovery/inconsistent-replica-stops-node.md) when its state contradicts its log. If the leader is the inconsistent one, both intact followers halt at its
entry. The only command, `trust-disk`, then erased both, so the record that the leader had lost was gone everywhere (`inconsistent_replica.py --leader`). It also
[emptied them before their snapshots arrived](../bugs/recovery/halted-replicas-emptied-early.md), so the loss of the leader's disk left no replica at all.

## Decision

1. `trust-disk` replaces a halted replica only if the running voters are a majority. The replica checks that too. The operator's word now only makes it count peers that
   got the disputed entry in a snapshot.
2. Otherwise `partition recover` restarts the group. A halted replica reports its *restart point*: the last entry that it applied, or its checkpoint if it failed outside an
   entry. One that cannot load its checkpoint has none.
3. The command first empties the running replicas that have later entries. Then the chosen replica saves and drops its entries after the restart point, and becomes the only voter under a new recovery number.
4. Another halted replica learns from the new leader where the logs part. If that is between its checkpoint and its restart point, it truncates too, and needs no snapshot.
5. In every other case a halted replica imports its snapshot beside its old state, like any follower. It is never emptied first, unless its disk has no room for both.

The truncation needs no new log record. The replay already lets an entry of a higher term replace the entries from its index on, and lowers the commit index. A crash before that
entry is durable leaves the replica as it was, and the command repeats the step.

## Which side wins

| Option | Verdict |
|---|---|
| Always the halted replica with the highest applied index | Our plan, rejected by argument. A follower that returns after a day with a bad store halts at its first entry. If a second disk is then lost, this rule drops a day of commits from an intact leader. |
| The larger side, and the running one in a tie | Built first, because it drops no committed entry. Our own test then lost one of two halted followers, and the command kept the inconsistent leader: 6 of 7 records were gone. |
| **The larger side. A tie is refused until `--keep` names a node.** | Chosen. One replica against one is no evidence, and either guess can lose much. |

`--keep` also overrides a majority. That is needed if the majority is the leader and a copy of it, or if two followers are wrong in the same way.

## Why the steps have this order

| Option | Verdict |
|---|---|
| Restart first, and let the fork detection rebuild the former leader | No node is retired here, so the old configuration still has a live majority: halted replicas vote. The former leader could win a term of the new history with them. It would also keep its bad store if it had lost its commit index. |
| Let the fork detection empty the second halted follower | That moves the original bug: the survivor has the only copy for the length of a snapshot. |
| Empty one halted replica at a time | The earlier attempt. The command would have to run for a whole snapshot. Staging needs no order. |

A staged snapshot can end before entries that the halted replica has acknowledged. So the replica raises its vote floor and gives up its proof at the switch, as it did when it was emptied.

## Limits

The leader answers from its wrong state until the command runs, because it cannot tell a missing row from a new stream. Preventing that needs a majority to execute every commit and read.
The recovery stays manual, because it drops committed entries. In the tests the disputed transaction survives: its `PREPARE` is before the restart point, and the new leader publishes it at the right offset.

## Tests

`InconsistentReplicaTest` loses a disk after each step. The simulator's fault `INCONSISTENT_LEADER` deletes a stream from a leader's store, and crashes nodes during the recovery. The scripts
are `inconsistent_replica.py --leader` and `halted_replicas_emptied_early.py` in `testing/faults/storage/`.

## One state machine, and a table for elections

Five flags in two classes said whether a replica may apply, store and lead. `ReplicaIntegrity` now has them, with four states and five checked transitions, and it classifies the loss that the replica reports with its votes.
`LossRule` is the table by which an election counts such losses. It replaces six clauses in `Configuration.isElectedBy`.

The old and the new rule give the same winners in all 132,768 combinations of answers from up to five members. 120 seeds have the same trace hashes before and after.
The facts that a start's replay finds, such as skipped damage and lost tables, stay in `GroupState`, because they outlive a generation of the replica and its `ReplicaIntegrity`.
