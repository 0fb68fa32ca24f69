# Lost nodes serve again after an edit of the only survivor's join list

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two of three nodes were declared lost. The survivor restarted with the same disk and address, and with its two replacements in `--join`,
before those had started. The lost nodes then returned, and acknowledged 246 and 252 records in 8 s that the cluster lacked. Without the edit they acknowledged none.

**Cause.** An unknown join address makes a node wait for an incarnation. The only survivor is a majority by itself, so it creates one.
`PeerRules.findRefusal` then answers the lost nodes with `OTHER_INCARNATION` instead of `NOT_MEMBER`, and they ignore another incarnation's metadata.

**Fix.** A starting node now fetches the metadata of another incarnation at one of its join addresses. If that has retired it, it closes its sessions and keeps its data.

| Option | Verdict |
|---|---|
| Keep the incarnation if no node has moved | Tried first. It broke the start of a backup that was taken node by node. |
| Store which nodes were retired when the incarnation was left | Nodes that join later lack that record, and survivors that moved before `recover` are not covered. |
| Obey another incarnation at any time | A backup that is recovered on a former member's machine would stop the running original. |
| **Obey it only at the start, and only through the join list** | Chosen. |

**Cost.** A node does not start while a copy that has removed it runs at one of its join addresses. Its `status` names that address.

**Tests.** `LostNodeReturnTest.lostNodesNeverAcceptWritesBesideASurvivorInALaterIncarnation`, and `testing/faults/operator/join_list_edit_revives_lost_nodes.py`.
