# A node had two connection attempts to one peer, and three sockets to a paused one

## Finding

The [audit](../../measurements/release-audit.md) saw three sockets to a paused peer, and nobody traced them. An independent tester (a model) later saw two sockets in
`SYN_SENT` to a cut-off peer.

## Cause

Both have one cause. A dial ended after 2 s, but could close only an open connection, so its socket went on connecting for another second.
If the node was paused in that second and the cut then healed, its kernel completed both attempts. The peer's own dial was the third socket.

## Fix

`ConnectionHandler.onConnecting` gives the handler a way to close the connecting socket. A session's dial, a node's call and the Java client use it.
The connect timeout is now 2 s instead of 3, so a call ends as soon as a dial does. The audit now counts connecting sockets too.

## Tests

`FaultyLinkTest.nodeHasOneConnectingSocketToACutOffPeer` and `NettyEventLoopTest.cancelledConnectReportsOnlyAClose`. On real processes:
`overlapping_dials.py` and `sockets_to_paused_peer.py` in `testing/faults/history`.

The second script showed three sockets on the release, and two with the fix. Audits with seeds 7402 (3 nodes) and 7403 (5 nodes) had no violation. They ran
the 12 faults of kills, restarts, pauses, links and overload, because the lists of the failed audits were not recorded.

The change moved the simulator's random draws, and two tests failed that had depended on them. `RequestIsolationTest` now drops the held vote for certain.
`FullLeaderDiskTest` had failed for 5 of 10 seeds before the change, and now runs all ten.

## Cost

None was found.
