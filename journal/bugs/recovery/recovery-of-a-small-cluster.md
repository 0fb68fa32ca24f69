# Three faults in the recovery of a cluster of two nodes

**Found by** an independent tester (a model), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With the default 3 replicas, the survivor acknowledged alone, and was `healthy` | A group below its replica count may shrink, so that a node can be removed. That also dropped lost members. | A lost member is not dropped from a group of three or fewer. |
| A repeated `recover --lost ADDRESS` called the address unknown | The first run had retired that node. | `recover` also resolves the address of a lost disk. |
| The plan omitted the controller if none of its members survived | That case has no surviving replica to describe. | The plan names the node that restarts it. |

**Cost.** Such a cluster needs an empty node before it accepts writes, as a larger one does.

**Tests.** `RecoveryTest.survivorOfTwoNodesIsRecoveredByAddressAndRefusesWritesAlone`, and `recover_shrinks_to_one_copy.py` and `repeated_recover.py` in `testing/faults/operator/`.
