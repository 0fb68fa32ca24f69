# A rollout expects commits from a leader that has just resumed

**Found by** the rollout seeds 103,663 and, on ab751893, 8,202,745.

**Symptom.** A partition did not commit after an approved step, although the stopped node had none of its replicas.

**Cause.** It is a mistake of the test. The faults alone had taken the partition's majority. Its former leader had just resumed from a pause, and still had its role, so the test counted the partition as available.

**Fix.** The test now also [requires a quorum](../../decisions/stop-signals.md) of running voters with proof, with which the first seed passes.

**What remains.** That quorum still counts voters that are cut off or have a hung disk. In the second seed, the leader had resumed 34 ms earlier behind a network partition, and another voter's disk hung. That is not corrected.
