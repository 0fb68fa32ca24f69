# A follow ended with `RECORD_DAMAGED` at a record that had two intact copies

**Found by** an independent tester (a model).

**Symptom.** A transaction of 10,000 records in format 4 lost a different sector on each of three nodes. The follow ended at an intact record, and the error told the reader
to skip it. That happened in 3 of 3 runs with the cleaner running, and in 1 of 5 without it.

**Cause.** [The verdict](follow-waits-at-damaged-record.md) needed one `DAMAGED` refusal from each peer, however old, and 10 s since the first attempt. But a peer also
refuses while it stores a repaired copy, and while its intact copy lies in a damaged frame and awaits [another replica's checksum](slow-repair-of-old-frame.md).

**Fix.** A new refusal, `UNREPAIRED`, says that every running peer has refused the replica's own repair. A record is irreparable only if each running peer has refused it
for damage for 10 s without any other result, and its last refusal says that its own repair has failed too.

**Rejected.** A peer could refuse with plain `UNAVAILABLE` whenever its unverified copy matches its own checksum. A follow would then wait for ever if no other replica can confirm that copy.

**Tests.** `RecordIntegrityTest.followWaitsWhileThePeersStoreTheirRepairedCopies` fails without the fix. A first version delayed the peers' syncs, which only cost the partition its leader, so
it now occupies their store workers. `followEndsAtARecordThatNoReplicaCanVerify` guards against the rejected fix. The script is `testing/faults/storage/cleaner_stalls_on_old_frame.py`.

**Cost.** The error comes a few attempts later, and a peer's timeout or overload starts its 10 s again.
