# Large records on slow links

**Both bugs are open.**

## A node keeps its leaderships during a large record

**Found by** `reports/slow_node_link.py`, which failed in three of three runs while the host withheld about 40% of the CPU time.

**How it shows.** One of three nodes gets a link of 10 Mbit/s, and leads the partition of a transaction of 16 MiB. Over a quarter of the small commits wait 5 to 30 s. In the simulator with 8 MiB, the slowest takes 0.7 s on a calm cluster, and 14.6 s if all syncs were slow 3 s earlier.

**Cause.** The cold start counts as a congestion, which keeps the node from shedding for up to 30 s. [The rule for full links](slow-uplink-keeps-leaderships.md) is suspended during a long message, because the node cannot tell whether only its own link is slow. In the traced run, its delay of about 110 ms was also only twice that of the healthy, starved nodes.

**The failed fix.** Commit 62da23f3 and its revert keep the last row. All loops were 65% busy in the last column, which has three seeds.

| A node sheds during a long message | Slowest small commit, one slow link | First record of 4 MiB, all links slow |
|---|---|---|
| Never | 14.6 s | 17 s |
| Unless another node has shed within five minutes | 0.8 s | Over 60 s, because the same node shed again |
| Unless any node has | 0.8 s | 45 s |

**What to try.** Shed only while the message still arrives, when a handover discards little. The traced run would also need a limit below 200 ms.

**Test.** `SlowUplinkTest.nodeKeepsItsWorkDuringALargeRecordIfTheOthersAreBusy` asserts the long waits. The case can pass on a quiet machine.

## A large exchange never commits below 1 MB/s

**Found by** the author of the rule for full links, in the simulator. It shows with and without that rule, and has not been run on real processes.

**How it shows.** On links of 600 kB/s, an exchange with a record of 2 MB needs 10 s of transfers, but had not committed after 60 s in two seeds.

**Cause,** from the counters and from reading. The timeouts of a commit [allow 1 s per MB](../sessions/large-transaction-on-slow-link.md). The leader of the small part fences the transaction before the large part has arrived, and each retry takes as long.

**What to try.** No fix has been built. A longer allowance would lengthen the time for which a hung gateway blocks streams, so a fence should wait while the fragments still arrive.

**Test.** `SlowUplinkTest.largeExchangeNeverCommitsBelowOneMegabytePerSecond` asserts that it does not finish.
