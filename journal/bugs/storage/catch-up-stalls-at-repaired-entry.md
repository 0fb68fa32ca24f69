# A follower's catch-up stalled at a repaired entry

**Found by** the simulator. In 8 of the seeds 100001 to 120000, a group had a leader but committed nothing until the seed timed out. In each, the leader had repaired the very entry that a follower needed next.

**Cause.** The repaired entry was in the log's memory, and its successors were only on disk. `EntrySender` therefore failed to send the batch from memory, and started a reader.
It then closed that reader at once, to return its share of the [transfer budget](../../decisions/transfer-memory.md), because the next entry was in memory. Every later try did the same. No release had this bug.

**Fix.** The sender closes such a reader only while it waits for the commit lane. The fix costs nothing.

**Test.** `ReplayDamageTest.followerCatchesUpFromARepairedEntry`. The eight seeds pass.

**Wrong guess.** None of these leaders had proof, so the election rules were suspected first. That was only why the stalled follower stopped the whole group.
