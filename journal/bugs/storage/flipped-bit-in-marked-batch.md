# One flipped bit hid a group's last entry in a marked batch

**Found by** a rerun of `testing/faults/seeds/vanished_tail.py --reboot --one-bit`, which failed after [its fix](flipped-bit-in-last-batch.md).

**Symptom.** One bit of an acknowledged record flipped on A, the other holder B was rolled back, and both rebooted. Now and then the record was gone.

**Cause.** Recovery corrected only a batch that no mark covered. The result depended on when the power failed:

| A's log ends with | Result | Runs |
|---|---|---|
| The record's batch | The bit is corrected. | 6 of 6 without a delay |
| The empty batch that marks it, after 20 ms | The record is skipped as damage, and nothing shows whose entry it was. Only B reports a loss, so the election goes on. | 1 of 3 with a delay of 30 ms |
| The partition's next entry, after about 50 ms | The partition waits for an operator. | The other 2, and 3 of 3 with 60 ms |

**Fix.** Recovery tries the correction on every invalid batch. It writes and syncs each corrected block at once, so it needs one block of memory however many it corrects.

**Tests.** `ReplayDamageTest.markedLastEntriesWithOneFlippedBitSurviveARollbackOfTheirOtherHolder`, and two tests of `LogDamageTest`.
The script's `--marked` cuts A's log after the batch that marks the record. Its first version lost the record in 2 of 3 runs without the fix, and the partition waited in the third.
Damage beyond one bit has [its own entry](../recovery/skipped-damage-beside-old-disk.md).

**Tests that needed stronger damage.** One bit no longer stages damage in a replay. These now flip two bits, with unchanged assertions: every flip of `MemoryStorage`, and so of the simulator;
six tests of `LogDamageTest` and one each of `DataDirectoryTest` and `ScrubClusterTest`; and the scripts `recover_damaged_record`, `record_repair_slow_link`, `power_loss_with_damage`,
`imported_damage_verified` and `placeholder_served`. The last two replaced `<` by `=`, which is one bit.

**Cost.** A start reads each damaged batch once more, and tests each of its bits. We did not measure that. Nothing changes for an intact log.
