# After a recovery, commits were acknowledged on one disk of three

**Found by** an independent tester (a model). After `partition recover`, 20 of 20 commits succeeded while both other replicas were paused, and `status` said that reads and writes go on.

**Cause.** The command restarts a group with one voter. Moves never shrink a group below `Placement.getMinVoterCount`, but nothing held writes back until a restarted group had grown to that size.

**Fix.** A leader refuses commits, trims and deletes while it has fewer voters than `Placement.getRequiredVoterCount`. The replicas by which a small cluster grows do not count until their move has finished, so growth stops no write.
`status` derives its message from the same number, and says how many nodes to start. The controller still commits with one voter, because it must admit those nodes.

An option to write with one copy was rejected. One empty node ends the wait, even on the survivor's machine, and keeps the meaning of an acknowledgement.

**Tests.** `RecoveryTest.onlySurvivorRefusesWritesUntilASecondReplicaVotes`, and `testing/faults/answers/recover_acknowledges_one_copy.py`. Four tests and `read_mixes_histories.py` wrote to an only survivor, and now start an empty node first.

**Cost.** A recovered partition accepts no write until one more replica has been rebuilt, or three more of five.
