# Running hosts never answer the inputs of a restored copy

The tester of a user's first week found this (US3).

**How it showed.** None of 20 inputs that waited in the copy had a reply after the restore, and the host logged nothing.

**Cause.** The restore lowered the positions but removed no input, so the follows stayed valid at the tail. A host read a position only when an input arrived, and never looked at a closed inbox again.

**Fix.** When the watch reports another history, the host follows all inboxes again, the ended ones included. A revert of all machines with their memory starts no history, so a heartbeat now expects its previous value, and a lower one after a reconnect has the same effect. The example `Agent` starts a new epoch at `onHistoryUpdated`, which the Java client had delivered only with the next record.

**Tests.** `GroupRestoreTest`, one test each in Python and TypeScript, and `user/restore_strands_inputs.py`.

**Cost.** A reboot of all machines also makes each host open all its follows again.
