# Commits that were pending during a recovery got wrong answers

**Found by** an independent tester (a model). The results of 20 exchanges were dropped, and one of their two partitions was recovered without them. The client's resends then failed with a known outcome although a record existed,
gave one id two timestamps, or succeeded with the offset of another record.

**Cause.** The recovered partition had forgotten its vote, and executed the `PREPARE` again. An intact coordinator repeated a complete result, whatever had happened to its participants since.

**Fix.** The first leader of a new history epoch raises its partition's horizon to the current time. An earlier id that it does not hold is then obsolete, and gets `EXPIRED`, which every client already takes for an unknown outcome
after a resend. A coordinator keeps the recovery number under which it received the offsets, and answers a repeat with `HISTORY_CHANGED` if a participant's epoch is higher. It does the same if it aborts an inherited transaction
with mixed votes that a third partition may have published.

| Other option | Why not |
|---|---|
| Answer the earlier ids with `HISTORY_CHANGED` | A server cannot tell a resend from a first transmission with a lagging submit time. With `EXPIRED`, the client retries the latter by itself. |
| Ask the recovered participant whether it still has the offsets | It drops its results with the horizon, so the answer would almost always be no. |

**Tests.** `MixedOutcomeTest.partlyLostCommitIsNeitherRepeatedNorAcknowledged`, and `testing/faults/answers/pending_commit_over_recovery.py`. `RecoveryTest` now accepts `EXPIRED` as an unknown outcome, and no longer accepts a duplicate record.

13 of 1,000 seeds then failed, on two checks that assumed the old behaviour: that no id expires early, and that a commit gets no `HISTORY_CHANGED` from a recovery which happens to lose nothing. No node can know that it has lost nothing.
Both checks now exempt only the partitions that an operator has recovered, and only the commits that began before that. A commit to one partition never gets `HISTORY_CHANGED`.

**Cost.** Such commits have an unknown outcome even if nothing was lost, also after `trust-disk`.

**Repeated keys.** A new commit with the same idempotency key still got the original's offsets from an intact coordinator, because a stored key has no recovery number. A partition now
stores its clock when that number rises. An earlier key gets `HISTORY_CHANGED` if another participant has been recovered, for the rest of the key window and even if nothing was lost.
The tests are `MixedOutcomeTest.repeatedKeyOfAPartlyLostTransactionGetsNoOffsets`, and the script's `--case key`.

**Unrelated recoveries.** The simulator (seed 98) found `HISTORY_CHANGED` for a commit whose participant had forgotten its offsets, after `trust-disk` on another partition. The coordinator asked
whether any partition had been recovered, and now asks only about the participants. That seed then ended with `EXPIRED`, as documented. Only the simulator's check of such errors covers this.

That check also rejected a correct `HISTORY_CHANGED` when a second client repeated a keyed commit that had been pending over a recovery (seeds 176 and 742).
It compared the epochs with those of the same client's first call, and now uses the first call of any client.

**Other content.** The fix's tester (a model) showed that `KEY_MISMATCH` still had lost offsets, because other content has other partitions. A first fix gave none for any key from before a recovery,
which broke the promise for an intact original. A stored key now ends with its transaction's other partitions: one byte, and one or two for each. Rows and
entries have a length, so earlier keys need no conversion, and keep the first fix. A separator among the offsets would have cost 9 more bytes.
The tests are `repeatedKeyOfAPartlyLostTransactionGetsNoOffsets` and `operator/key_mismatch_after_recovery.py`.
