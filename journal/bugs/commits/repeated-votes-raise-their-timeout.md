# Repeated votes raised the timeout that would have ended them

**Found by** `MisbehavingClientTest`, when [another fix](../recovery/offset-changes-after-recovery.md#the-first-attempt) shifted its timing. A tester (a model) had separately suspected that `LatencyTimeout` stays high after an outage. No release has the bug, because [that timeout](../../decisions/repeated-messages.md) is new in 0.3.1.

**Symptom.** A transaction was in doubt for 5 s, because a participant held other content under its id. Its coordinator sent three queries in that time, and then none for a minute. Every commit behind it timed out.

**Cause.** Every vote was a sample of the loop's latency, with the age of its transaction as the value. The gateway resent the blocked commit, and its participants repeated their votes each time.
On a quiet loop these samples raised the timeout above the age of the transaction in doubt, which then counted as merely slow. The samples grew with that age, so it never became overdue. Any transaction that needs a query after several seconds could meet this.

The first answers after an outage or a pause had the same effect once. After ten minutes, the timeout could be forty minutes, and its samples decayed over twenty.
The tester of the core (a model) showed that on real processes, as CR3-2: after a pause of 6 s, a pipelining sender stalled for 25 s, and after pauses of 2.5 s it did in 4 of 13 rounds. Its chain needed a query or the timeout of a hold.

**Fix.** Only a peer's first yes vote and its first offsets are samples. A no is not, because the timeout of a hold causes one.
A sample counts for at most the timeout plus 500 ms, and that limit grows by at most the elapsed time, as the latency of a queue does. A pause of the loop itself counts as 250 ms of that time, which the first version of the fix had missed. So a fault of any length raises the timeouts to about 2 s. This also covers the gateway's timeout.

| Rejected by reasoning | Reason |
|---|---|
| No samples from transactions that were queried | In an overload all are queried, so the timeout would never rise. |
| No samples from transactions that saw a reset | Those that wait for a third partition, or in a paused process, see none. |
| A fixed maximum | It must exceed the worst overload, and would then apply after every long outage. |

**Tests.** `MisbehavingClientTest.commitBehindAReusedSequenceFinishes` times out without the fix, also without the other change. `LatencyTimeoutTest` covers an outage, a pause and a growing queue. On real processes: `commit/chain_stalls_after_pause.py`, which needs a race and so can miss the bug.
