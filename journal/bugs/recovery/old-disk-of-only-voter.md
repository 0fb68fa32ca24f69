# A disk from before the cluster grew acknowledged records alone

**Found by** an independent tester (a model). A cluster of one node was backed up, and grew to three. Its first node then started on the backup, acknowledged 200 records at offsets that
were taken, and forked the log.

**Cause.** The old log had one voter, whose own vote is a unanimous election. A known old disk did not prevent that, because a group whose voters are all old counts as restored.
The old metadata had no other member, so the start asked no witness.

**Fix.** An only voter on an old disk reports `EntryLoss.OLD_CONFIGURATION`, with which it wins no election, if its placement or its continuity file shows other replicas. The real leader's entries end
that state. For a deliberate restore, `trust-disk` or `partition recover` does. After a reboot the node needs a witness first, so `StartBarrier` makes an only member without proof wait:
2 s for the dials of running members, which repeat once a second, and without a limit for each address that is new in its join list.
Until those have answered it creates no incarnation either, or it would never rejoin.

| Other option | Why not |
|---|---|
| An old only voter always waits for an operator | Every restore of a one-node cluster would need a command. |
| Wait for every join address, new or not | A cluster that has shrunk to one node would not survive a reboot with its old join list. |

**Tests.** `OnlyVoterRollbackTest`, and `testing/faults/operator/old_disk_of_first_node.py` with and without `--peers-running`.

**Cost.** A cluster of one node starts 2 s later after a reboot. The continuity file has 8 more bytes per group.

**Not fixed.** With a reboot, the same join list and no reachable member, every input equals that of a one-node cluster's restart. The node serves, and the fork is left to the comparison of logs.
