# Longer join lists kept a member out of its own cluster

An independent tester (a model) added an unused address to the join lists of five nodes, and restarted node 5. After a later power loss,
node 5 started last, and refused the others as a possible copy. 28 partitions waited for it, although no address had changed.

**Cause.** Two rules met. The other four had an unknown join address, so they waited, and formed a new incarnation. Node 5 had already
stored that list, so none of its entries was new, and no list named node 5.

**Fix.** A node also follows a member that answers from its recorded address, if that member's join list contains all of its own
(`MemberSearch.isUnmovedMember`). The address alone is not enough, because a copy can run at a member's former address. For the same reason, a
waiting majority at its old addresses cannot simply keep its incarnation.

**Test.** `ClusterCopyTest.memberFollowsAMajorityThatRestartedWithLongerJoinLists` fails in both cases without the fix. The script is
`testing/faults/operator/join_list_edit_strands_member.py`.

**Cost.** A node that was down while a member moved can now follow that member's copy at the former address, but only if the copy's
list names every address of the node's own list. If the majority's lists have also lost one of the node's entries, it still
waits, and `status` names the step.
