# The rejected side of a fork keeps its metadata (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** B's side of a fork raised a retention limit, and the other side changed an unrelated rule twice. The operator chose B's side.
The old limit returned, and retention deleted 100 of that side's 100 acknowledged records, in both runs. Without the unrelated changes, none was lost.

**Cause.** Nodes exchange metadata by its version number alone, outside the controller's log. B therefore adopts the other side's higher version as soon as
it returns. Once B leads the controller, `Plan.encodeLostChanges` takes that copy for changes which its log has lost, and commits it.

**Not fixed.** We considered publishing the chosen side's metadata in a new epoch, as `recover` does, and did not build it. That would undo the other
side's revocations, and give the ids of nodes that joined there to new nodes. A fix must merge members and revocations, take the retention rules from the
chosen side, and keep the partitions waiting until every node has the result.

**Test.** `testing/faults/seeds/fork_choice.py metadata` shows the bug.
