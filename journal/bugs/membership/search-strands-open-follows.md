# A few refused follows made a client give up its open ones

An independent tester (a model) found this regression of [the search for room](../reads/follows-without-room.md). A client with 7,500 working follows opened 1,000 that did not fit.
It searched, stopped on a fuller node, and most of its earlier follows were silent for 42 s.

## Cause

The decision ignored how many follows were open, a round ended on whichever node came last, and new follows competed with earlier ones after each move.

## Fix

A search starts only if a follow that has been open is refused, or if more follows are refused than open. A round ends on the node that opened the most. After any
reconnect, follows that have been open go first.

## Tests

`FollowPlacementTest.fewRefusedNewFollowsDoNotMoveAClient` and `searchEndsOnTheNodeWithMostRoomWhereEarlierFollowsReopenFirst`, two tests in `test_connection.py`, and
`clients/extra_follow_stops_open_follows.py`.

## Cost

A minority of new follows waits for room on its own gateway, even if another has some. That was so in the last release too.
