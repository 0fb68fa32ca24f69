# Halted replicas are emptied before their snapshots arrive

Superseded by [the recovery of halted replicas](../../decisions/halted-replicas.md).

**Found by** an independent tester (a model) by reading, and staged in `testing/faults/storage/halted_replicas_emptied_early.py`: 2 of 2 runs, and the control passes. **Open.**

**Symptom.** Both followers halt at an inconsistent leader's entry, and the operator runs `trust-disk`. If the leader's disk is lost during the snapshots, `partition recover` finds no surviving replica.

**Cause.** `MachineFailureHandler` rebuilds a replica like a forked one: it archives the entries and empties the replica. Without the operator, that waits until a majority has applied the same entries. With the operator, both followers do it at once.

**Attempt.** We made `DiskTrust` empty one follower at a time: it sent `DISCARD_HALTED` only to the halted replica with the lowest node id, and only if every running replica met a condition. A copy of the case ran `trust-disk` in the background, and deleted the leader's disk 1 s after the first follower was emptied.

| Condition on the running replicas | The leader's disk is lost early | Control |
|---|---|---|
| They are caught up (`ReplicaReport.isCaughtUp`) | Fails, 1 of 1 | Hangs, 2 of 2: once after a follower was emptied, and once before. We did not trace why; the condition also needs a known leader and a proof. |
| Their logs are not empty (`Electability.areAllEmpty`) | Fails, 1 of 1 | Passes, 1 of 1 |

In both failures the second follower was not emptied, but it is halted at a committed entry and never leads. `partition recover` timed out waiting for an election, and the read timed out too.

**Why it is open.** We did not keep the second version. It makes no record readable, and `trust-disk` would have to keep running for a whole snapshot before it reached the second follower.
A fix also needs `partition recover` to restart a group from a halted replica's applied state, and so to drop committed entries. That was too large a change for the time before the release.
Staging the snapshot beside the old state needs the same recovery, and we did not build it.

The manual's copy of the data directories keeps the bytes, but a restored follower halts at the same entry.
