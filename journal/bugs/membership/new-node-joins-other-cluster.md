# A new node joined an unrelated cluster

Superseded by [stated-identity.md](../../decisions/stated-identity.md).

**Found by** an independent tester (a model). An old entry of the join list led to another cluster, and the node's own controller had no leader for some seconds. The node joined
the other cluster, and acknowledged 20 records there.

**Cause.** Our fix for an unusable lowest join address made a node register at all its addresses in turn, and take the first id.

**Four rules that failed.** A registration names the one cluster that may admit the node. A new tester (a model) broke each rule for that choice, with 20 records in the wrong cluster.

| Rule | What broke it |
|---|---|
| The cluster at the lowest address | The other cluster ran there (`join_prefers_other_cluster.py`) |
| That at most addresses | A node of the list got a new disk, so each cluster had one of the two other addresses (`--replace-disk`) |
| In a tie, that with members at the silent addresses | Two nodes of the list were removed, and the other cluster had one or both of their machines (`join_list_mostly_stale.py`) |
| The only one whose members list the others' addresses | Two clusters had swapped machines, and only the node's own had corrected its lists. A member's new disk joined the other (`join_after_machine_swap.py`) |

**Fix.** Each of those rules ranked the clusters by a hint, and some history reverses every hint. Now only the whole list selects a cluster: the cluster answers at all of it, or a member
has exactly that list. In the second case hints count only against the choice: another cluster lists one of its answering members, or has a member at the node's own address. A cluster that dials the
node now counts too. Unless exactly one cluster is selected, the node waits, and `status` gives the addresses and ids of all, and asks for a list of running members.

**Rejected.**

- Waiting whenever two clusters answer. One old entry in a shared list would block every replacement of a disk.
- Joining the cluster with a member at the node's address. The machine of a dead member may have been given to the other cluster.
- Forgetting an address that falls silent. It would end the wait when an operator stops the other cluster, but also when the node's own cluster restarts, with the wrong choice.

**Cost.** A node needs one more round to join, about 200 ms, and waits once for the timeout of a silent join address. If two clusters answer and no member has the node's list, an operator must
correct that list and restart the node.

**Still open.** If no join address of its own cluster answers, the node sees only the other one, and joins it (`join_while_members_are_down.py`). A node gets the same answers
when it rightly joins a one-node cluster, with a list of nodes that have yet to start. Only a setting that names the cluster tells the two apart, as its secret does.

We built a prototype in which a new node also waits while a join address is silent and unknown to the only cluster that has answered. That case passed. But the second node of a one-node cluster,
with a list of three, did not join in 45 s, and joined once the third had started. A mistyped entry, or a removed machine that only the new node lists, would block it for good.
Those are plain uses with one cluster, so we did not keep it.

**Tests.** Those in `BootstrapTest` that use `startTwoClusters`, and the scripts above and `join_reaches_other_cluster.py`, in `testing/faults/operator/`. The inputs on which
the tests of the failed rules required a guess now require a wait, and then a join with a corrected list.
