# An overload or a cold start made a node shed its work

The measurements of release 0.3.0 (by a model) found about 35 reconnects in the worst windows of three overloaded nodes, and up to 37 in a plain load on a new cluster (KN47). Neither had been traced.

**How it showed.** A log of each tick showed both. In the first, three nodes carried 210,000 exchanges/s at utilizations of 88, 70 and 70%. Then one stalled, with a delay of 91 ms against a median of 23.
The windows were full, so all three utilizations fell to 53 to 61%. The node shed, the rate fell to 52,000/s, and stayed at about 150,000/s for the 15 s of its backoff.
In the second, a load started on cold code. One node had 247 ms against a median of 120, while the averaged utilizations were still at 55%.

**Cause.** `SlowNodeDetector` took the present utilization of the others for spare capacity, although the stall itself had lowered it. It also ignored the inherited load unless the node was over 75% busy.

**Fix.** The spare capacity must have lasted for 5 s, and always counts the inherited load. A median delay far above the usual one counts as no capacity. [The decision](../../decisions/stable-shedding.md) has the numbers and the cost.

**Tests.** `SlowNodeTest.stallsInAnOverloadMoveNothingButALastingFaultDoes`, `moderateCpuWaitInAnOverloadMovesNothing` and `nodeReturnsEarlyIfTheOthersAreFull`, the overload of `BalanceStabilityTest`, and the congested case of `SlowNodeDetectorTest`.
