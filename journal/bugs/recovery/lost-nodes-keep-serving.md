# Nodes that were declared lost served again

**Found by** an independent tester (a model). Two of three nodes were declared lost, and the survivor then got a new disk or address. The lost nodes returned with the
current join list, elected leaders, and acknowledged 376 to 454 records in 15 s that the cluster lacked.

**Cause.** A node learned of its retirement only from a `NOT_MEMBER` refusal by the node id that it had dialed. A new disk answered "this address belongs to node N"
first. The two were a majority of their own metadata, so they never called their join list.

**Fix.** Any member now answers a former one with `NOT_MEMBER`, whichever id it has dialed. `JoinListPoller` asks each join address that no session dials for its metadata version,
at the start and then about once a second, and fetches a newer one. `StartBarrier` keeps the replicas closed until those calls have ended, for at most 2 s.

Running the whole member search on every node was rejected. Its calls take turns with a session's dials, so a cut would have delayed reconnections on the majority's side too.

**Tests.** `LostNodeReturnTest.lostNodesNeverAcceptWritesAfterTheSurvivorWasReplaced`, and `testing/faults/operator/lost_nodes_keep_serving.py` with and without `--move`.

**Cost.** A join address of no member costs one connection attempt per poll, and up to 2 s at a start if it drops packets.

**Not fixed.** Lost nodes that reach no member have [no evidence](../../decisions/indistinguishable-losses.md). For survivors in a new incarnation, see
[the edited join list](../membership/join-list-edit-revives-lost-nodes.md).
