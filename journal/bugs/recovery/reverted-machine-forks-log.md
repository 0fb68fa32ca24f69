# Reverting a running machine forked its log

**Found by** an independent tester (a model), with a node in a QEMU guest that was reverted to a live snapshot.

**Symptom.** The reverted node, or both intact peers, exited at every start with "ordinal N is not live". One run lost a record.

**Cause.** The resumed process still led its term, and wrote new entries at indexes that it had used. Followers compared only term and index, so
they acknowledged those entries without having them, and the next leader took the forked log for a prefix of its own.

**Fix.** Entries carry a [hash chain](../../decisions/log-forks.md). The reverted leader resigns at the first response, commits nothing and confirms no read.
The next leader replaces its entries. Two leaders of one term now both resign, where one used to stop its node.

The script then stopped no node, but still lost 1 of 1,733 records. The node's HTTP client had been reverted too, used a sequence again, and got
the result of the earlier content. Commit cb5e916a fixed that.

**Tests.** `RevertedMemberTest`, the mutation `logs-compare-hashes`, and `testing/faults/seeds/running_machine_revert.py` with and without `--idle`.
The simulator cannot resume a process; it reverts the disk and the continuity file of a stopped one.

**Cost.** Entries, checkpoints and peer messages have new formats.

**Two leads on `DiskWitness`.** It announced a raised start count before storing it, and now sends no stamp until then. That has no test of its own.
It also misses a resumed machine that writes past the remembered position before the first probe. That is unchanged: the hashes cover such a leader,
and such a follower counts until it has caught up, as it does while no witness is reachable.
