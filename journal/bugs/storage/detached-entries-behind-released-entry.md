# Intact entries were dropped behind an entry that the peers had released

**Found by** the simulator, in 1 of 3,000 seeds.

**Symptom.** The logs of a leader and a follower were damaged at different entries, and all nodes lost power. The partition waited for `trust-disk`, which lost acknowledged records whose entry was intact on the leader's disk.

**Cause.** The leader's damaged entry was in the part that a start replays. Both followers had applied it, and their cleaners had released it, so neither could supply it. Only a snapshot could replace it, and that needs a leader.
But the old leader votes for no log that lacks its later entries, and nothing copied those to another replica. With uncommitted later entries, one damaged disk caused the same wait.

**Fix.** If a peer without a leader cannot supply the missing entry, and the detached entries continue its log, the replica sends them to it. The peer can then be elected, and sends a snapshot.
It only appends, only to a complete log whose last entry has the right hash, and only entries of its own history and at most its own term. It acknowledges nothing. Its log is then a prefix of an earlier leader's, as if those appends had arrived
in time, which is all that elections rely on.

The first idea was the existing hint, which makes the peer fetch the entries. It was rejected by reasoning: the peer then votes for no shorter log, so the sender's death could block two intact replicas.

**Cost.** None in the formats. The transfer takes one batch per 250 ms. It does not help if the sender also lacks an entry beyond the end of every other log.

**Test.** `ReplayDamageTest.entriesBehindDamageSurviveAfterThePeersHaveReleasedTheDamagedEntry`, which never elects a leader without the fix. There is no script.
