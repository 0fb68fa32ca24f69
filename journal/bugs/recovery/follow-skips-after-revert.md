# A running follow skipped records after a revert of all machines

Superseded by [positions](../../decisions/positions.md).

**Found by** an independent tester (a model), in `testing/faults/operator/restore_follow.py --revert-continuity`. We had called it
[indistinguishable](../../decisions/indistinguishable-losses.md) from a restart. A reviewer (a model) saw that the client has evidence.

**Symptom.** A follow had received offsets 0 to 19. All machines returned to offset 10, and the follow missed the new records 10 to 19 without an error.

**Cause.** The continuity files were reverted too, so no [timeline](../../decisions/timelines.md) started, and a position in the current timeline was never checked.

**Fix.** A client that reopens a follow says whether the stream has reached its offset, and sends the timestamp of its last record. `ClaimChecker` compares both
after a linearizable read. That read waits for inherited transactions, so a new leader has published again whatever its predecessor had delivered.
`FOLLOW_OPENED` now always has `is_past_tail`, because its absence from a released gateway confirms nothing.

| Option | Verdict |
|---|---|
| End every position with a history beyond the tail | Wrong. A follow may wait past the tail, and its position may be stored. Neither that position nor a released client says so. |
| Compare with the gateway's tail | Wrong. That tail can be stale, so it only decides whether to ask the leader. |
| Reopen one record earlier, and compare in the client | It fetches a record for each follow, and fails after a trim. |
| **An explicit claim from the running client** | Chosen. |

**What remains.** Stored positions, HTTP callers and released clients have no timestamp. Nor has a follow without a record, and a trimmed record cannot be compared; those two
are ended only while the stream is still shorter. The script fails for its stored position, and passes with `--running-only`.

**Tests.** The two `RestoreTest.revertWithMemory` tests, and `test_reopened_follow_sends_the_timestamp_of_its_last_record` in Python.

**Cost.** A follow that had caught up used to resume without a linearizable read. If it has had a record, it now needs one, and an index lookup.
It therefore also waits for a transaction in doubt on its stream.

We killed one of 3 nodes under 150,000 follows and 5,000 Zipf-distributed exchanges a second, alternating the two versions. Other work overloaded the machine,
so the runs vary widely. No run had a violation, and the slowest acknowledgement grew about as much as the slowest delivery.

| Version | Slowest delivery in five runs (ms) | p99 over those 10 s (ms) |
|---|---|---|
| Before | 225, 356, 442, 270, 213 | 61, 131, 177, 82, 47 |
| After | 1,253, 983, 344, 416, 352 | 741, 481, 92, 158, 120 |
