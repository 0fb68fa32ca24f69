# An overload fed on queries and aborts

It showed on [1,000 nodes of one core](../../measurements/one-core-machines.md), whose rate fell by a third when the load rose above their limit.

**Cause.** Queries, holds and resends had fixed timeouts. Once a commit took longer than those, most transactions were queried, and holds aborted whole chains, which their clients sent again.

**Fix.** The timeouts [follow the latency](../../decisions/repeated-messages.md#commits) of the loop's other commits.

**Test.** In `CongestionTest.slowDisksRepeatAlmostNoMessage`, syncs take 800 ms. Without the fix, 1,350 queries and 162 holds time out, with 343 aborts and 18 resends. With it, one query does.
