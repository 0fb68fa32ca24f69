# A timed-out transaction lost its position in an outage

Superseded by [A dropped transaction stops its sender](../../decisions/stopped-senders.md).

**Found by** an independent tester (a model), on real processes. Of 400 keyed transactions whose only error was `TIMEOUT`, 67 were stored after a later one of their sender.

**Cause.** [The limit for outages](outage-stops-healthy-commits.md) dropped transactions for which no call waited, so nobody got their `UNAVAILABLE`.
[A retry](keyed-retry-after-outage.md) then started again at the end of the sender's order.

**Fix.** The Java and Python clients keep an ordered transaction for which no call waits. They also keep its predecessors, whose retries it would overtake.
A cancelled call of a keyed transaction does not count as waiting; the first fix missed that in Java, as a second tester showed with `clients/cancelled_retry_loses_position.py`. Unordered transactions have no position, and a series stops, so both are dropped as before.

**Rejected.** Reporting the stored error to the first retry comes too late, because the later transactions have committed by then.
Failing the sender's later commits instead needs state for each sender that outlives its transactions.

**Tests.** `PartitionOutageTest.timedOutTransactionAndItsPredecessorsKeepTheirPositions`, `test_keeps_the_position_of_a_timed_out_transaction_in_an_outage`
and `clients/timed_out_commit_loses_position.py`.

**Cost.** Availability. Keyed transactions that time out before the limit applies can fill the buffer until the outage ends, as they could before that limit existed.
`clients/timed_out_commits_fill_buffer.py` shows it and is expected to fail.

**Not changed.** The HTTP server itself waits for its timed-out commits, so it still drops the newest of them in an outage, and the caller has seen only the 504.
A repeated request can then be stored after later ones: 30 of 75 in `clients/http_timed_out_commit_loses_position.py`. Keeping them would let one caller stop all HTTP commits of the node.
