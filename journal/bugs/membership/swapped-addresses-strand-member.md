# A member stays out after the others swap addresses (open)

**Found by** an independent tester (a model), in two random sequences of the operator's commands. All nodes stopped, and most started at each other's addresses,
with the same join list. One node outside that list kept its address. It did not rejoin, and the partitions that needed its vote had no leader.

**Cause.** The moved majority creates a new incarnation. The other node has neither a new address nor a new join list, and no join list names it, so
`MemberSearch.addAnswer` takes the new incarnation for a copy on machines that its cluster has left.

**No fix was attempted.** That rule keeps a member from joining a copy and acknowledging records there, and a wrong relaxation loses data, while this fault only waits.
A fix would need evidence that the moved nodes still expect this member, and that the original cluster does not run elsewhere.

**To end the wait,** follow the advice in that node's `status`: restart a node of the join list with its address added. All records were then readable.

**Test.** `testing/faults/operator/swapped_addresses_strand_member.py` is expected to fail. Its control, in which every address changes, passes.
