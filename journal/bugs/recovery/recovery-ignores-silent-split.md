# A recovered parent lost its commits to its returning children

**Found by** the author of the splits' recovery, a model, by reading (KN14).

**Symptom.** A partition moved to other nodes and split. Those nodes stopped, and the others returned to earlier disks. `partition recover` restarted the parent, which acknowledged a record on each stream. Once the stopped nodes ran again, those records were gone.

**Cause.** The command waited only for the hosts that its metadata named, although that metadata was the thing that had lost the move and the split.

**Fix.** It restarts nothing until every member answers or is named as lost, as it already did for the controller. A node that answers brings its splits, and a lost one is refused when it returns.

**Test.** `SplitRecoveryTest.recoveryWaitsForTheOnlyNodesThatKnowOfASplit`.

**Cost.** An unrelated node that is down must be started or named as lost. Nothing shows that metadata is complete after a revert, so the rule has no exception.

## What remains

`node trust-disk` exists to go on without a silent node, so it cannot have that rule. If it vouches for disks from before a split, and the children return, they replace the parent as above. The parent's entries are saved in `tandem.forked`.
`SplitRecoveryTest.returningChildrenReplaceAParentOnTrustedDisks` shows that loss.

No fix keeps the records of both sides, because they have the same offsets. Without a split the trusted side wins, which would be the better choice here too. Neither way to that was built:

| Option | Obstacle |
|---|---|
| The union of the splits leaves such a split pending | The returning node has deleted its parent, and no metadata undoes a finished split. |
| `recover` prefers an ancestor with a later recovery number | An ancestor that it has restarted for a lost sibling has such a number too, and older records. A wrong choice would discard a child's only replica. |
