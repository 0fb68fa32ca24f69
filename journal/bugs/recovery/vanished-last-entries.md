# Entries that both holders had lost vanished without a report

**Found by** reading, and staged by an independent tester (a model) in `testing/faults/seeds/vanished_tail.py`.

**Symptom.** The last entry was damaged on A, and damaged or rolled back on B. Both logged "has lost synced data", and then elected a leader without it.

**Cause.** That knowledge only withdrew proofs, and a unanimous election needs none.

**Fix.** A vote reports a disk that is known to be old, and a group waits if such voters can have committed an entry. For damage that hides a
group's last entries in the middle of the log, the continuity file names each group's last durable entry, and the usual repair asks for it.

| Option | Verdict |
|---|---|
| Count a whole disk as old after any damage in the replay | Two flipped bits in unrelated entries would stop every idle partition. |
| Always wait for a majority of old disks | Built first. It broke `ClusterCopyTest`, in which a cluster starts from backups of different times. |
| **Wait, unless all voters appear restored** | Chosen. Either all are old, or none has proof and none has evidence from its own continuity file. |

Our first version missed two rollbacks, because a candidate counted its own vote as free of loss.

**What remained.** With `--reboot` the script still failed. A's last batch then looks like a torn write, and B has no trace of the entry, which is the state after a power loss
during an unacknowledged write. Telling them apart needs a second synced write before each acknowledgement. Waiting after every torn write would need an operator after every power loss.

**Tests.** `ReplayDamageTest.lastEntriesThatBothHoldersHaveLostAreGivenUpOnlyByTheOperator`, five rows of `ProofTest`, and the mutations `votes-report-old-disk` and `continuity-names-last-entry`.

**Cost.** With two old disks, every partition that they share waits for `trust-disk`, even one that lost nothing.

## Two file copies after a reboot

A sceptical check of that argument (by a model) found a gap. A node [knows that its files are copies](../../decisions/restore-detection.md) even after a reboot, but used that only for tokens and timelines. Two such disks and a third replica that was behind elected a leader without the last entries.

An unconfirmed copy now reports an old disk with its votes until it has caught up. `ReplayDamageTest.lastEntriesThatTwoRebootedFileCopiesLackAreGivenUpOnlyByTheOperator` fails without that.

We had expected no change for one copy beside a damaged entry. But `vanished_tail.py --reboot` waited too when this fix was written, which we attributed to the damage counting beside an old disk. The case therefore got `--snapshot`, with which it still loses the record.

If the files of two replicas are moved to other machines at once without `disk set-cluster`, their partitions wait for `trust-disk`, although nothing is lost. `trust-disk` also no longer vouches for one such copy while another replica is down, so that takes `partition recover`.

## One copy beside a damaged last write

We had marked `--reboot --strict` as fixed too early. It lost the record in 5 of 5 runs on abdb16f2, in 1 of 3 on its supposed fix 9da768b4, and in 0 of 1 on 4a61d65f.

**Cause.** The script raced with the empty batch that marks the last one as synced, 20 ms later. With that mark, A skipped the entry as damage and reported that with its vote. Without it, A discarded the batch as torn and reported nothing, so B's old disk was a minority. We had guessed that A and C formed a majority. They did not: all three voted.

**Fix.** A recovery reports a discarded tail that has an intact seal, and each replica then votes as after [skipped damage](skipped-damage-beside-old-disk.md). The node stores that before the tail is discarded, because no later replay finds it. A continuity file that shows where the log ended removes the suspicion.

| Option | Verdict |
|---|---|
| Sync the mark before the acknowledgement | It doubles the syncs of a commit. |
| Beside an old disk, count every replica without proof | It also covers a last write that has vanished whole. But one old disk and any reboot would need an operator. |
| Count every tail that has an intact frame | It also covers damage to the seal's last 20 bytes. But a write that stops part of the way, which is the usual torn one, would count too. |
| **Count a tail with an intact seal** | Chosen. A torn write has one only if a later block has reached the disk before an earlier one. |

**Tests.** `ReplayDamageTest.damagedUnmarkedTailBesideAFileCopyIsGivenUpOnlyByTheOperator`, with and without a restart, `LogDamageTest.discardedTailWithAnIntactSealIsReportedOnce`, and the mutation `sealed-tail-counts-as-damage`. The script's new `--unmarked` ends the log before the mark, so it has no race.

**Cost.** A commit pays nothing. A start that discards such a tail flushes the store once more. If a power loss tears a write in that way while a second disk of the partition is known to be old, and the third replica has proof, the partition waits for `trust-disk` although it has lost nothing. [An earlier entry](restart-forgets-skipped-damage.md) had rejected that cost. The simulator's operator now runs the command in that state, and its checker still requires every acknowledged record.

**What remains.** The record is still lost without a report if the damage includes the end of the seal, if no node knows that B's disk is old, or if C has rebooted too. The disk ledger refuses the stored report if less than an eighth of the reserve is free, and a second crash before the next checkpoint then forgets it.

## The same last entry damaged on both holders

That fix does not cover `two-flips --reboot`, which has no old disk. An attempt (6309de3d, reverted) counted skipped damage and sealed tails without one. The script's partition then waited, in its one run, with a discarded tail on both nodes.

But so did the partition of `ReplayDamageTest.tornWritesWithIntactSealsOnAMajorityNeedNoOperator`, in which no disk is faulty. Two machines lose power during a write of several blocks, and each has stored the last block without the first. A power loss of one rack would thus need an operator, to prevent a loss that takes two faulty disks within the same 20 ms. The case stays open.

| Narrower rule, not built | Why not |
|---|---|
| Count a tail only if its damage lies in sectors that also have intact frames | It would pass the script, whose record is small. A record of a few sectors would still be lost. |
| Count only damage that a mark covers | It misses the run above, and unrelated damage on two disks would stop every idle partition. |
