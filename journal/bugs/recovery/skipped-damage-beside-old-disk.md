# An election ignored skipped damage beside an old disk

**Found by** a developer (a model), in the analysis of [a flipped bit in a marked batch](../storage/flipped-bit-in-marked-batch.md). `testing/faults/seeds/vanished_tail.py --reboot --marked` showed it in 2 of 2 runs.

**Symptom.** A logged that its replay had skipped damage, and B that its disk was old. The partition went on without the record that both had acknowledged, and `status` was healthy.

**Cause.** After a reboot, nothing names a group's last entry. A's vote therefore reported no loss, and one old disk is a minority.

**Fix.** A replica without proof reports `SKIPPED_DAMAGE` while it knows of no entry after the damage. An election counts that as a loss if a voter's disk is known to be old.
The record has no copy, so it is still gone, but the partition now waits and says so.

| Option | Verdict |
|---|---|
| Always count skipped damage | Unrelated damage on two disks and a power loss would stop every idle partition. |
| **Count it beside an old disk, unless all voters appear restored** | Chosen. That is the rule for [two old disks](vanished-last-entries.md). |

**What remains.** The election goes on if both holders are damaged, if all three machines reboot, if no node knows of the rollback, or if A restarts after a checkpoint beyond the damage.

**Tests.** `ReplayDamageTest.damageAfterTheLastKnownEntryBesideAnOldDiskIsGivenUpOnlyByTheOperator`, and three rows of `ProofTest`.

**Cost.** If a rebooted, damaged disk and an old one start together, each shared partition without an entry after the damage waits for `trust-disk`, even if it has lost nothing.
Votes and status reports have one more value in message version 7.
