# A follower's checkpoints waited for syncs that they did not need

The simulator showed it in seed 1450 on 218582d4, one of 1,500 seeds.

**How it showed.** The status was not healthy for 90 s under load. One follower had stored 20,020 of its leader's 20,044 entries, but had applied only 15,820, and its backlog grew by about 45 entries a second.

**Cause.** The seed had 8 KiB for unstored changes, and syncs of 6.4 ms, so applying waited for a checkpoint 44 times a second. The follower's loop shared that memory between two busy partitions, and its leader's loop did not. Each checkpoint held the group's whole Raft state, so it waited for the sync of the newest entry, although the entries that it applied had been durable for many seconds. A follower was thus at best as fast as its leader, and never had spare speed for a backlog. It is the same kind of seed as [the earlier saturated followers](../testing/simulator-saturated-follower.md).

**Fix.** A checkpoint that only the state machine has requested repeats the Raft state of the previous one with a higher applied index, if that one has the applied entries as committed and at their present positions. It refers to no newer log record, so it needs no sync. The group stays dirty, and the rounds that advance the replay position still write whole checkpoints. A replica without a backlog never takes this path.

With the fix switched on at the seed's 30th second, the backlog stayed between 1,000 and 1,600 entries until the 61st, was gone at the 85th, and the seed passed. The store's worker is the next limit, so the margin is small.

| Option | Verdict |
|---|---|
| Let `SaturationDetector` count a backlog of unapplied entries too | Not built. An earlier review had rejected that as weaker. |
| Slow the leader down to its slowest follower | Not built. One slow node would set the cluster's rate. |

**Tests.** In `CheckpointBatchTest`, a follower with syncs of 100 ms ends 53 entries behind, against 952 without the fix. Another case cuts its power after such checkpoints.

**What remains.** A follower whose store is slower than the load still falls behind, and the status says so.
