# Unsubscribing ignored the session's congestion

## Finding

It was a known issue (K-B5), which an independent tester (a model) staged. A client with 1,000,000 follows, with names of 255 bytes, disconnected, and the session between its
gateway and their leader reached its hard limit in 1 run of 2. The reset affects all traffic of the two nodes.

## Cause

A gateway sent one `UNSUBSCRIBE` for each ended subscription at once, however much the lane had queued.

## Fix

`UnsubscribeQueue` holds the names while the lane is congested, and sends them when it drains or the partition's route is reset. They count against `follow-memory` until then. A new subscription
removes its name from the queue, since the late message would cancel it.

Pausing the release of a closed connection's follows was rejected, because single closes and a change of timeline cause the same flood. Dropping the messages was rejected, because
the leader would keep an idle stream for ever.

## Test

`UnsubscribeTest` closes 4,000 follows while the link is held. Without the fix, the session reached its hard limit 3 times.
`testing/faults/overload/unsubscribe_flood.py` passed in one run after the fix, which proves little by itself.

## Cost

On a congested session, closed follows release their memory later.
