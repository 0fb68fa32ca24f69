# Three mistakes of the simulator

An independent tester (a model) ran 100,000 seeds at 8fe76806, and traced seven of the nine failures to the simulator itself. Seeds change with the code, so those no longer replay.

| Mistake | Correction | What still fails a seed |
|---|---|---|
| A follow that a handler opened on a closing client counted as open | It counts as closed at its `CLIENT_CLOSED`. | A follow that gets that error from a client which nobody closed |
| The clone of a node that had not joined yet replaced the original's disk | The clone survives only if the original was a member. | Any refusal of a member's clone |
| `recover` may also restart a group of three, but only groups of two could change their history | A group without a leader may too, if a lost node is among its voters. | `HISTORY_CHANGED` in a group that had a leader, or none of the lost nodes |

Seeds 202309 and 202338 later showed a fourth. The check of `HISTORY_CHANGED` took a keyed transaction with one stream for a transaction of one partition, although its sender's partition takes part.

Seeds 9202892 and 9205130 (7ba909f6), the only failures among 20,000, showed a fifth. The recovery from an inconsistent replica had to finish within 90 s, while the simulator went on crashing nodes, 198 times in the first. A halted follower
never had the time for its snapshot. The crashes now end after 90 s, and the usual limit starts then. In both seeds the snapshot is installed within 1 s. A recovery that is stuck without faults still fails.

Seed 10003867 (305da8ed) reported a duplicate, and showed a sixth. A client with `failFast` got "the commit may still take effect" for its final probe, during a split. The simulator then committed a new object with the same content and no key,
which is a second transaction. It now commits the same object again. In that seed the retry returns the first commit's offsets, and the checker is unchanged.

Rollout seed 8201383 (ab751893) waited in vain for `healthy`. The simulated operator had rolled a disk back to a copy from before that node had joined, so the machine joined as node 7 while node 6 was being removed. When the removal ended, the simulator retired the machine, and `status` rightly reported node 7 as down. `MembershipChanges` recognizes a replaced disk, but not such a rollback. That is not corrected.
