# `trust-disk` beside two running copies of a node lost entries silently

**Found by** the randomized model in [old-disks.md](../../decisions/old-disks.md), in 1 of 4,000 seeds.

**Symptom.** A leader lacked a committed entry.

**Cause.** A copy of A commits with B. C has not received the entry that voids the original's proof. Once C is trusted, it forms a second majority with the original.

**Fix.** The loss cannot be prevented: C and the original are in the state of a run in which B is dead and no copy exists, which is the case that the command is for.
It is no longer silent. The command starts a new history, so follows end with `HISTORY_CHANGED`. When the sides meet, B logs the loss, saves its entries and is
[rebuilt](../../decisions/log-forks.md).

**Test.** `ProofTest.trustDiskBesideTwoRunningCopiesStartsANewHistoryThatReplacesTheOther`. The case has not been staged on real processes. An attempt in the simulator
rolled C back to remove that entry, which staged two old disks instead.

**Cost.** None beyond that of [the new history](returning-replica-acknowledges.md).
