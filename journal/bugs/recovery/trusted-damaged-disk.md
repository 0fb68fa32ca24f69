# `trust-disk` accepted a disk that had lost its newest segment

**Found by** an independent tester (a model).

**Symptom.** The command succeeded, a stream's next offset went from 30 to 10, and a follow skipped 20 records.

**Cause.** An unreadable range moves the log's end forward, so the comparison with the continuity file passed. The command then gave proof without a new history.

**Fix.** The continuity file [names each group's last entry](vanished-last-entries.md), so the replica knows what it lacks, and the command refuses it.
It used to report success for a replica that lacked entries, although the partition kept waiting. After a reboot that evidence is gone. The command then succeeds, and
[starts a new history](returning-replica-acknowledges.md), which ends the follow.

**Tests.** `ReplayDamageTest.replicaWhoseLastEntriesMayBeHiddenDoesNotElectAShorterLog`, the mutation `continuity-names-last-entry`, and
`testing/faults/recovery/trusted_damaged_disk.py`.

**Cost.** Such a partition needs the absent node, or `partition recover`. The command still trusts the node's other replicas before it fails.
