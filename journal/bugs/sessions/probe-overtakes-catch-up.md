# A catch-up over a slow link sent entries twice

A review of the timers that repeat messages (by a model) found it, and the simulator confirmed it. A follower that had missed 40 MB received 55 MB over a link of 500 kB/s, and needed 112 s.

## Cause

Twelve partitions shared the bulk lane, so one of them often had no acknowledgement for 2 s. Its leader then sent a probe on the commit lane, which overtook the entries in flight.
The follower answered with the end of its log, and the leader sent those entries again, behind their first copies.

## Fix

A probe takes the bulk lane while its follower's entries do. It then arrives after them, and the follower asks only for later ones. The same catch-up moves 40 MB in 81 s. At 2 MB/s it moves 40 MB in 21 s, instead of 47 MB in 24 s.

Postponing the probe while the lane has unsent bytes was not built: other partitions can keep the lane busy, and the probe is the only repair for an append that a follower has dropped.

## Test

`CongestionTest.catchUpOverASlowLinkSendsEachEntryOnce` counts the follower's bytes. Without the fix, they are 28% above what it has missed.
