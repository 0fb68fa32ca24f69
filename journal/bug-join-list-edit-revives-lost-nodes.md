# Lost nodes serve again after an edit of the only survivor's join list (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two of three nodes were declared lost. The survivor restarted with the same disk and address, and with its two replacements in `--join`,
before those had started. The lost nodes then returned, and acknowledged 246 and 252 records in 8 s that the cluster lacked. Without the edit they acknowledged none.

**Cause.** An unknown join address makes a node wait for an incarnation. The only survivor is a majority by itself, so it creates one.
`PeerRules.findRefusal` then answers the lost nodes with `OTHER_INCARNATION` instead of `NOT_MEMBER`, and they ignore another incarnation's metadata.

**Not fixed.** A fix must tell a retirement in the caller's own incarnation from one in a copy of the cluster.

**Test.** `testing/faults/operator/join_list_edit_revives_lost_nodes.py` shows the bug.
