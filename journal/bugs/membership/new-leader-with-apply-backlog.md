# A follower's backlog of unapplied entries stops its partitions

The simulated operator found this in seed 2048 of `bin/simulate --rollouts`. It repeats on ab111ddb with the change of 26d4cff7.

**How it showed.** After an approved stop, a partition took no commit for 63 s. Another's follower then stayed at entry 950 while its leader had 984. We suspected the split and the one-way cut just before the stop, and neither mattered.

**Cause.** One node's reads took 160 ms, and with the seed's tiny caches it applied about 3 entries a second in each partition. It stored entries at full speed, and was within the 256 entries that count as caught up.

- It won an election with 155 unapplied entries, beside a voter that had none. A leader serves only after its backlog, and only a leader that served, or one on a slow node, handed over.
- In the other partition it reached its backlog limit, and then stored nothing until it had applied half of the backlog. The leader had no other follower.

**Fix.** A leader that does not serve yet, and has not applied what was committed a tick ago, hands over to a voter that can serve at once. Delaying its campaign would not do, because it may have the longest log. A follower at its limit waits for half of the backlog for at most 500 ms, and after that only until it is below the limit.

**Tests.** Without the fixes, `ApplyBacklogTest` has commits of 4.1 s and 3.4 s, against limits of 1 s and 2 s. With them switched on at the stop, all partitions of the seed committed 0.3 s later.

A later check removed each fix again. The second test then had a commit of 6.0 s, but **the first one passed**, because the backlog took under a second by then. It now also requires that the voter without a backlog leads, and fails in both cases without the handover.

**What remains.** A partition whose quorum needs such a follower commits only as fast as that follower applies.
