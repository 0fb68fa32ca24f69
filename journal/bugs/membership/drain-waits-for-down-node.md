# A drain waited for ever in a healthy cluster

**Found by** an independent tester (a model), in a random sequence of the operator's commands. One of six nodes had been down for the rebuild delay. The drain of another
stayed at "1 replicas to move", and `status` said that no action was needed.

**Cause.** The down node counted towards the controller's size of five, but could not take the fifth seat. `status` looked only at moves that had begun.

**Fix.** A node that has long been down counts only if it has a seat, so the controller shrinks as it does in a cluster of four. A partition keeps its replica count,
so its replica still waits if too few nodes run. `status` now reports each replica that has to leave a drained or removed node, with the steps that end the wait.

**A down node that has a seat.** The fix's tester (a model) used five nodes, where no spare takes the down node's seat. The drain left a target of four members,
which need four voters, so the drained one stayed for ever. The step to three waited until all four were up. A group that is too large now drops a member that has long been down,
if three others run. Dropping it without that condition could have left the controller on two disks.

Refusing such a drain was rejected, because the other node can also go down after the command.

**Cost.** The controller has three members until a fifth node can take a seat.

**Tests.** The three tests of drains in `StatusAccuracyTest`, and `testing/faults/operator/drain_beside_down_node.py`.
