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

**What remains.** With `--reboot` the script still fails. A's last batch then looks like a torn write, and B has no trace of the entry, which is the state after a power loss
during an unacknowledged write. Telling them apart needs a second synced write before each acknowledgement. Waiting after every torn write would need an operator after every power loss.

**Tests.** `ReplayDamageTest.lastEntriesThatBothHoldersHaveLostAreGivenUpOnlyByTheOperator`, five rows of `ProofTest`, and the mutations `votes-report-old-disk` and `continuity-names-last-entry`.

**Cost.** With two old disks, every partition that they share waits for `trust-disk`, even one that lost nothing.

## Two file copies after a reboot

A sceptical check of that argument (by a model) found a gap. A node [knows that its files are copies](../../decisions/restore-detection.md) even after a reboot, but used that only for tokens and timelines. Two such disks and a third replica that was behind elected a leader without the last entries.

An unconfirmed copy now reports an old disk with its votes until it has caught up. `ReplayDamageTest.lastEntriesThatTwoRebootedFileCopiesLackAreGivenUpOnlyByTheOperator` fails without that.

We had expected no change for one copy beside a damaged entry. But `vanished_tail.py --reboot` waited too when this fix was written, which we attributed to the damage counting beside an old disk. The case therefore got `--snapshot`, with which it still loses the record.

**One copy beside a damaged entry is still open.** We marked `--reboot --strict` as fixed too early: on abdb16f2 it lost the record in 5 of 5 runs. In the one log that we read, the damaged node reported no damage. It and the node that was behind would then be a majority without the copy. Whether the earlier pass was a race, or a later commit undid it, is not traced. Run the case on 9da768b4 first.

If the files of two replicas are moved to other machines at once without `disk set-cluster`, their partitions wait for `trust-disk`, although nothing is lost. `trust-disk` also no longer vouches for one such copy while another replica is down, so that takes `partition recover`.
