# After a move of the archive, its old location still counted

**Found by** the tester of the operator's tools, a model (OT3-4).

**Symptom.** The archive was moved as the manual said, and two of three nodes kept the old `archive-url`. They uploaded there, verified each other, and gave up their records. After the correction, 6 and 10 of 16 streams were unreadable in two runs.

**Cause.** The copy included the object with the archive's id, so both locations had it.

**Fix.** The procedure now deletes that object in the old location before any node starts. If that step is omitted, a replica with the new setting [restores the records](last-copy-on-follower.md). If no replica of a partition had it, the objects are only in the old location, and `status` names them.

| Rejected option | Reason |
|---|---|
| A node whose `archive-url` has changed commits a new id | One node with a stale URL would take the archive from all others. |
| The controller renews the id periodically | Its leader can be a node with the old setting. The old location then stays the archive, and the correction ends in the same state. |

**Tests.** `ArchiveVerificationTest.majorityThatHasMissedAMoveOfTheArchiveLosesNoRecord` and `outside/old_location_after_move.py`, each with and without that step.
