# A third of 48 healthy machines counted as slow

The runs of release 0.3.0 on 48 virtual machines (by a model) ended with 18 to 32 slow nodes. In one, the hosts withheld only 3 of 192 cores, yet 22 nodes were slow at the end, and clients reconnected 412 times in 260 s.

**Cause.** The CPU wait included a loop's time in the run queue. The network's threads preempt the loops there, so that wait follows the node's own load: 10% on a machine with 0.9 busy cores, 29% with 2.3, and 49% with 2.7.
A node that had inherited work thus counted as starved, and passed it on. The idle slow nodes also lowered the medians, from 10 to 6 ms of delay. Each returned after 45 s without work, and the next node took its place.

**Fix.** The run queue counts only beyond twice the thread's run time. Slow nodes rank above the median, and the limits grow with their share. [The decision](../../decisions/stable-shedding.md) has the options.

**Tests.** `CpuWaitMeterTest.preemptionByTheNodesOwnLoadIsNoWait` and `SlowNodeDetectorTest.limitHasAMinimumAndGrowsWithTheUnavailableNodes`. The 48 nodes of `BalanceStabilityTest` guard the new limits, but also pass with the old ones, because the simulator has no run queue.
