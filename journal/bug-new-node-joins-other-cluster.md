# A new node joined an unrelated cluster

**Found by** an independent tester (a model). An old entry of the join list led to another cluster, and the node's own controller had no leader for some seconds. The node joined
the other cluster, and acknowledged 20 records there.

**Cause.** Our fix for an unusable lowest join address made a node register at all its addresses in turn, and take the first id.

**Three rules that failed.** A registration names the one cluster that may admit the node. A new tester (a model) broke each rule for that choice, with 20 records in the wrong cluster.

| Rule | What broke it |
|---|---|
| The cluster at the lowest address | The other cluster ran there (`join_prefers_other_cluster.py`) |
| That at most addresses | A node of the list got a new disk, so each cluster had one of the two other addresses (`--replace-disk`) |
| In a tie, that with members at the silent addresses | Two nodes of the list were removed, and the other cluster had one or both of their machines (`join_list_mostly_stale.py`) |

**Fix.** The number of addresses does not tell which cluster a list was written for. The members' own lists do, because an old entry is usually in those too. Members now answer
with their lists, and the node joins the only cluster that lists the others' addresses. Otherwise it does not guess, and `status` asks for a corrected list.
Waiting whenever two clusters answer was rejected, because one old entry would then block every replacement of a disk.

**Cost.** A node needs one more round to join, about 200 ms, and waits once for the timeout of a silent join address. If only the new node has the old entry, an operator must remove it.

**Still open.** If no join address of its own cluster answers, the node sees only the other one, and joins it (`join_while_members_are_down.py`). A node gets the same answers
when it rightly joins a one-node cluster, with a list of nodes that have yet to start. Only a setting that names the cluster tells the two apart, as its secret does.

**Tests.** Three in `BootstrapTest` that use `startTwoClusters`, and the scripts above and `join_reaches_other_cluster.py`, in `testing/faults/operator/`. Those three replace the tests
of the failed rules, which required a guess.
