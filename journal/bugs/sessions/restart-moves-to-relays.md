# The sessions of a restarted node moved to relays

It showed on [1,000 nodes of one core](../../measurements/one-core-machines.md), where a restart took over a minute to settle. On 100 local nodes, it repeats if the restarted process runs for only 5 ms in every 50, which gives it the same CPU per peer.

## Cause

- Every node dialed the starting process about once a second, although it dials all of them itself once it is ready.
- A handshake that took over 2 s was abandoned, and counted as a broken link. A tunnel needs fewer iterations of the slow loop than a new connection does, so the relayed dial succeeded.
- Each relayed session then probed the direct link, returned to it with a reset, timed out again, and went back to a relay. One pair did that four times.

## Fix

An open connection proves that the link works, so its answer may always take four times `handshake-timeout`. Before, only a pair's first handshake could.
After the answer that a node is not ready, the dialer uses no relay while its connections open, and waits up to 20 ms for each node of the cluster. Up to 50 nodes, that is within the former limit of 1 s.

The first version had only the longer timeout and the slower dials. The starved process blocked its loop for 8 s while it opened its replicas, so the handshakes timed out anyway.

Each row is one run, and counts the 45 s after the start in the whole cluster.

| | Relayed sessions, at both ends | Declined dials, mostly probes | Failed dials | Resets | `/ready` after |
|---|---|---|---|---|---|
| Before | 211 | 996 | 1,360 | 1,982 | 23 s |
| A longer timeout, and slower dials | 129 | 818 | 876 | 1,336 | 30 s |
| And no relay | 0 | 129 | 625 | 825 | 23 s |

The time until `/ready` did not improve. Most of it is the start of the JVM on a tenth of a core, which took 16 s in the second run. No run had 1,000 nodes.

## Cost

If a proxy accepts a connection and then drops its bytes, the dial fails after 8 s instead of 2 s. If that begins between a node's answer that it is not ready and its first session, the pair uses no relay, as with a pair that has never connected.

## Tests

`SessionLifeCycleTest` has `restartedNodeThatIsSlowToAnswerIsDialedOnce`, `nodeThatWasNotReadyIsNotDialedThroughARelay` and `nodeThatIsNotReadyIsDialedLessOftenInALargeCluster`.
