# A partition waited although a follower had the damaged record

**Found by** the simulator, in one seed of about 25,000, which an independent tester (a model) ran.

**Symptom.** After damage to the logs of two replicas, the partition had no active leader, and `status` advised giving up a record.

**Cause.** The leader had released an entry that a follower had lost, so the follower needed a snapshot. The snapshot failed at a later record that was damaged on the
leader. Its only intact copy was in an entry that the follower could not apply, and a record's repair reads only applied state. The third replica was behind both.

**Fix.** While damage blocks its snapshots, a replica also looks up the entry that holds the record, requests it from the peer by its id, and verifies the record with the index's checksum.
It has no cost otherwise. It does not cover a record that the cleaner has moved, or one from before data format 5, which has no such checksum.

**Rejected.** Keeping the log while a node knows of damage comes too late if the release precedes the damage.

**Test.** `ReplayDamageTest.leaderRepairsARecordFromAnEntryThatItsFollowerCannotApply`. Its first version passed without the fix, because the third replica was current enough to supply the entry.
The case was not staged on real processes.
