# A follower's last copy of archived records was never used

**Found by** the tester of the operator's tools, a model (OT3-2).

**Symptom.** A follower was down during an upload, and the store then lost the object. The follower returned and kept its records, but reads timed out, and `status` advised a trim. All three signals approved the replacement of its volume, after which 16 of 16 streams were unreadable. Until then that follower also indexed no later upload, so its disk filled.

**Cause.** Only a leader uploaded the records of an unreadable object again, and this leader had given up its own.

**Fix.** Only the last option was built.

| Option | Verdict |
|---|---|
| The follower takes the leadership | The balancer would have to leave it there. A follower with a stale location would keep it for good, and a drained node must not lead. |
| It stores the same object again | The bytes of records that were trimmed since are gone, so the footer's checksum would differ. |
| It sends the leader a row for its own object | A sweep could delete that object before the row, because no leader reports it. It also needs a new message. |
| The signals refuse while a follower waits | That repairs nothing, and blocks all rollouts. |
| **It stores a substitute, from which the leader copies** | `ObjectSearch` already copies verified records from unreferenced objects. The substitute's id names the unreadable object, so the leader also learns of damage, without a message. |

The fix's tester (a model) found that `status` then called an intact object missing, and advised a trim, if only a follower's reads had failed (FL3-3). A listed object with a substitute now has a report of its own, without that advice. `statusAdvisesNoTrimOfAnObjectThatOnlyAFollowerCannotRead` and `outside/intact_object_counts_as_missing.py` show it.

**Tests.** `UnreadableObjectTest.followerWithTheLastCopyRestoresTheRecords` for a lost object, a damaged one and one whose reads fail, and `outside/last_copy_on_follower.py`.

**Cost.** The records are uploaded twice more. A follower stores a substitute after it has waited for about 16 s, and the signals do not cover that time. A leader of release 0.3.0 deletes substitutes, and the follower then stores them again.

A follower that got a snapshot instead, or was replaced by a move, [still gave up its records](replaced-replica-discards-last-copy.md).
