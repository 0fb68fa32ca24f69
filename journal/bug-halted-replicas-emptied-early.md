# Halted replicas are emptied before their snapshots arrive

**Found by** an independent tester (a model) by reading, and staged in `testing/faults/storage/halted_replicas_emptied_early.py`: 2 of 2 runs, and the control passes. **Open.**

**Symptom.** Both followers halt at an inconsistent leader's entry, and the operator runs `trust-disk`. If the leader's disk is lost during the snapshots, `partition recover` finds no surviving replica.

**Cause.** `MachineFailureHandler` rebuilds a replica like a forked one: it archives the entries and empties the replica. Without the operator, that waits until a majority has applied the same entries. With the operator, both followers do it at once.

**Why it is open.** We built neither of these, because each changes the rebuild too much for the time before the release.

| Option | Obstacle |
|---|---|
| Empty one follower at a time | The other keeps its data, but is halted at a committed entry and never leads. No command makes it serve, so the case would still fail. |
| Stage the snapshot beside the old state | A halted replica stores nothing, and the same command is missing. |

The manual's copy of the data directories keeps the bytes, but a restored follower halts at the same entry.
