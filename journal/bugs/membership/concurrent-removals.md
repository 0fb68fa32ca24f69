# Refused removals took effect

**Found by** an independent tester (a model), who read the code and then sent `remove` for all four nodes of a cluster at once. Three commands were refused with
"add a node first", but their nodes stayed `removing`, and the cluster stayed degraded. `drain` did the same. In a cluster of two nodes both commands were accepted,
and every partition shrank to one voter, half of them on each node. No record was lost.

**Cause.** Only the node that received a command checked that enough members would remain, on its own copy of the metadata. The controller recorded all the requests.
Each caller then repeated its command, and that repeat could fail the check.

**Fix.** The controller runs the same check on the metadata that it is editing, and ignores a request that fails it. The caller's repeat gets the refusal, which is now true.

Making each request conditional on the whole metadata's version was rejected, because every step of a move changes that version.

**Cost.** One pass over the members for each such request.

**Tests.** `MembershipChangeTest.concurrentCommandsLeaveEnoughNodes`, and `testing/faults/operator/concurrent_removals.py`.
