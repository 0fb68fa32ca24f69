# A node of the original joined a copy of its cluster

An independent tester (a model) found it. A removed node stayed in the join lists, and its machine then ran one node of a
copy. A node of the original that started before its peers joined the copy, and acknowledged records there.

**Cause.** A node without a majority took any incarnation that its join list led to. Address histories show a conflict only once the
original has restarted too. Until then, the disks are the same as those of a late member and a cluster that has moved.

**Fix.** What differs is the operator's input, so each disk now stores the join list with which it was last in a majority. An old entry leads to
another incarnation only if that one's list names the node, or if the node has moved and both lists are equal
(`Announcement.isDirectedTo`). The same mistake was in three more places: a moved node of the original followed the copy, a waiting node of the copy counted
such a caller and adopted its join list, and the copy admitted the original's empty nodes.

| Option | Verdict |
|---|---|
| A node at an unchanged address never changes its incarnation | A late member could never follow a cluster that has moved, and incarnations that were created at once could not merge. |
| Follow only if every join address answers | Fails if the copy runs on all the machines of the list. |
| Follow only if the lists are equal | The same, and it refuses chains of lists. |

**Tests.** `ClusterCopyTest.nodeOfTheOriginalIgnoresACopyAtARemovedAddress` and `emptyNodeOfTheOriginalIsRefusedByACopyAtARemovedAddress`
fail without the fix. The script is `testing/faults/operator/copy_on_removed_machine.py`.

**Cost.** Two stored lists of addresses. A member that keeps its address and its join list while most others move behind unchanged
DNS names no longer follows them by itself; its `status` names the step. A node that starts at a new address or with an empty disk, and whose
list names only the copy, still joins the copy: that is how the copy's own nodes start.
