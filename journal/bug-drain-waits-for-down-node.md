# A drain waited for ever in a healthy cluster

**Found by** an independent tester (a model), in a random sequence of the operator's commands. One of six nodes had been down for the rebuild delay. The drain of another
stayed at "1 replicas to move", and `status` said that no action was needed.

**Cause.** The down node counted towards the controller's size of five, but could not take the fifth seat. `status` looked only at moves that had begun.

**Fix.** A node that has long been down counts only if it has a seat, so the controller shrinks as it does in a cluster of four. A partition keeps its replica count,
so its replica still waits if too few nodes run. `status` now reports each replica that has to leave a drained or removed node, with the steps that end the wait.

Refusing such a drain was rejected, because the other node can also go down after the command.

**Cost.** The controller has three members until a fifth node can take a seat.

**Tests.** The two tests of drains in `StatusAccuracyTest`, and `testing/faults/operator/drain_beside_down_node.py`.
