# Congested links caused elections

The simulator showed it with [links of 2 MiB/s on all nodes](../../decisions/cpu-wait-and-loss.md#congestion-of-all-machines). No large transaction committed, because each election discarded its entry.

**Cause.** A peer counted as failed once its echo was 850 ms old, although its heartbeats kept arriving. Probes, sessions and votes had fixed timeouts too, so nodes refused writes, and elections timed out.

**Fix.** These timeouts [count from the last progress, and grow with the round trip](../../decisions/repeated-messages.md#heartbeats).

**Tests.** `CongestionTest` raises every round trip to 2 s. Without the fix, that causes 110 elections and 50 refusals of writes, and with it none. Its other cases fill a link at once, pause a leader during the congestion, and check the timeouts afterwards.
