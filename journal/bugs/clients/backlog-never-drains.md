# A Java client's backlog never drained if commits had become slower

**Found by** the tester of histories (a model), as HI-2. After a pause of 3 s, a cluster needed a disk whose syncs took 40 ms longer. The client then committed 56 to 445 of its 1,000 exchanges a second until its commits timed out, while a new client committed all of its own.

**Cause.** `BacklogWindow` compared the backlog's latency with the mean from before the outage, and measured that mean only while no backlog ran. Any lasting increase of 20 ms therefore held the limit at 16 KiB.
`SenderChain.append` added a sender's new transactions to its backlog, so the backlog grew faster than it drained, and the mean was never measured again.

**Fix.** A latency that remains at the smallest limit is not the backlog's own queue, so it now updates the mean. Transactions that are submitted after the outage are no longer part of the backlog, which makes it finite.
If the mean is wrong, it is now too high, and the backlog then gets at most half of the window, as in the Python client. The Python and TypeScript clients measure no latency, and do not have the bug.

In the simulator, with the case's load, the rate stayed at 434 to 508 a second. The backlog now drains in 6 s.

**The options.** Twelve simulated nodes that carry about 25,000 exchanges a second were offered 12,000, and a replica set lost its majority for 6 s. Each row is one run.

| Version | Unaffected exchanges within 100 ms in the three busiest seconds of the drain, % |
|---|---|
| Release 0.3.0 | 91, 92, 95; in another run 83, 92, 91 |
| Half of the window, without `BacklogWindow` | 46, 48, 94 |
| The mean is measured at the smallest limit, without successors | 90, 87, 94 |
| Also no new transactions in the backlog | 90, 91, 97 |
| Also without the gateway's `InFlightLimit.limitGrowth` | 76, 86, 88 |
| The mean includes successors, and `limitGrowth` stays (chosen) | 89, 89, 95 |

The design review had advised deleting both `BacklogWindow` and `limitGrowth`, and both turned out to protect the other senders. The commit "Give a backlog half of the window, whatever its latency" and its revert keep the second row.
Successors must count, because the backlog of a single sender has nothing else. A replay at a fixed multiple of the original speed needs no feedback, but was rejected by arithmetic: at twice the speed, a drain lasts as long as its outage, however idle the cluster is.

**Tests.** `OutageContainmentTest.backlogGrowsIfCommitsAreSlowAtItsSmallestLimit` and `transactionsAfterAnOutageAreNoBacklog`, and the case `history/backlog_never_drains.py`.
