# A session kept returning to a link that dropped large packets

## Finding

Two independent testers (models) dropped the large packets of one link. Its session returned to it every few seconds, and commits waited 2 to 5 s each time.

## Cause

A small handshake counted as proof that the link worked, and a failed return delayed nothing.

## Fix

A probe of the direct link and its answer carry 4 KiB of padding. A link can pass that and still fail, for example with an MTU of 8,500
bytes instead of 9,000. So `DirectLinkBackoff` also delays the next probe after a return that lasted under 10 s, from 4 s up to 64 s.

Padding every handshake was rejected. A pair that has never had a session does not try a relay after an unanswered `HELLO`, so it would get none.

## Tests

`FaultyLinkTest.sessionDoesNotReturnToALinkThatDropsLargePackets` and `returnsToALinkThatPassesTheProbeAndThenFailsBecomeRare`. On real
processes: `testing/faults/fleet/mtu_link_flaps.py` and `testing/faults/leads/link_drops_large_packets.py`.

## Cost

4 KiB per probe. After a link that flapped is repaired, its session can stay relayed for 64 s.
