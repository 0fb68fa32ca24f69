# A recovered parent lost its commits to its returning children

**Found by** the author of the splits' recovery, a model, by reading (KN14).

**Symptom.** A partition moved to other nodes and split. Those nodes stopped, and the others returned to earlier disks. `partition recover` restarted the parent, which acknowledged a record on each stream. Once the stopped nodes ran again, those records were gone.

**Cause.** The command waited only for the hosts that its metadata named, although that metadata was the thing that had lost the move and the split.

**Fix.** It restarts nothing until every member answers or is named as lost, as it already did for the controller. A node that answers brings its splits, and a lost one is refused when it returns.

**Test.** `SplitRecoveryTest.recoveryWaitsForTheOnlyNodesThatKnowOfASplit`.

**Cost.** An unrelated node that is down must be started or named as lost. Nothing shows that metadata is complete after a revert, so the rule has no exception.

## After `trust-disk`

`node trust-disk` exists to go on without a silent node, so it cannot have that rule. If it vouched for disks from before a split and the children returned, the cluster retired the parent. The children had a majority of empty replicas and waited. `recover` then restarted them, and the parent's later commits were only saved in `tandem.forked`.

No fix keeps the records of both sides, because they have the same offsets. Without a split the trusted side wins, and now it does here too. Only the last option was built.

| Option | Verdict |
|---|---|
| The union of the splits leaves such a split pending | The returning node has deleted its parent, and no metadata undoes a finished split. Its leaders would drop the parent's votes, so the parent could never drain. |
| The retired parent seals itself and builds the children | It aborts its transactions in doubt, which only an operator may accept. |
| `recover` prefers any ancestor with a later recovery number | An ancestor that it has restarted for a lost sibling has such a number too, and older records. |
| **`recover` prefers an ancestor that has served under that number** | Such an ancestor has several voters, and a later clock than every descendant. The one that was restarted for a sibling has one voter, and its stale peers have an earlier clock. |

The command has no state, and its restart makes the ancestor an only voter. So it first saves and empties all descendants (`SupersededReplicas`), and then takes its usual steps for children without a replica. `--keep` selects the descendants instead.

If one descendant has a majority on other nodes, both sides can have served at once. The descendants then win as a whole, and the parent is saved. That is the loss that `trust-disk --accept-data-loss` names for a disk that is an earlier copy. They also win if the trusted side's clocks are behind the time at which the children stopped.

**Tests.** `SplitRecoveryTest.parentOnTrustedDisksReplacesItsReturningDescendants` fails without the fix, after one split and after two. No test restarts an ancestor for one child while the request for its sibling is lost.

**Cost.** The partition waits for the operator, as it did before.
