# A steady flow of transactions starved those that clashed with it

**Found by** two independent testers (models). The unfair shares were found by running `ContentionTest` on other seeds.

**Symptom.** While one client pipelined transactions on a stream, another client's cursor set, plain append or wrong expected offset was
aborted about 200 times and timed out. Separately, 16 clients that competed for one value got unfair shares on 12 of 400 runs, such as 28 to 105 wins.

**Cause.** A transaction that clashes with an open write is refused, and a flow always has one. Two mechanisms made a gap, each for one kind
of clash: an intent for a set against plain checks, and rounds among clients that both check and set. No other pair had one. The rounds also
waited only 100 ms for a client whose backoff is up to 100 ms plus a round trip, and then stopped for 900 ms. So the product was at fault there, not the test.

**Fix.** One rule replaces both (`ClaimQueue`). An append counts as a set of the next offset, and an expected offset as a check. Every refused
client gets a claim on the value, claims are served in rounds, and a write without one yields to those that it clashes with. A claim lasts 500 ms
after a conflict, because the client will retry, and 100 ms after a failed check and set, because the application may.

| Option | Result |
|---|---|
| Fail at once if the expected offset is below the decided one | Rejected. The error must carry the actual offset, which open writes may already have changed. |
| Serve claims first in, first out | Rejected. Each turn would wait for one client's backoff. |
| The oldest transaction first | Not possible. A retry has a new submit time. |
| A claim lasts until its transaction commits | Rejected before it ran. Two transactions that each win one of two values would deadlock until the claims expire. A claim now serves two attempts. |
| The last winner of a round waits for the round after the next | Unfair on 1 of 400 runs, with 32 wins against about 42. It now joins the next round: 0 of 1,000. |

**Cost.** A failed expected offset now delays other clients' plain appends to that stream by up to 100 ms, at most once a second. A flow
pauses for each turn of another client. Transactions on values without a clash take no turn.

**Tests.** `ConflictStarvationTest`, of whose 16 cases 9 fail without the fix, `testing/faults/history/conflict_starvation.py` and
`testing/faults/commit/condition_starvation.py`. The first version of the test passed without the fix, because the simulator's fast network left gaps in the flow.
