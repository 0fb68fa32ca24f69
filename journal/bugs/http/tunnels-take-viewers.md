# Tunnels took all viewers, with one token or with none

The tester of recovery (RC5) found it. One token's tunnels held 1,440 of 1,440 viewers, and so did tunnels that sent no `HELLO`.

## Cause

A tunnel was counted at its WebSocket handshake, with an empty credential, which has no share.

## Fix

A tunnel is an idle connection, which a new one can replace, until the node has accepted its credential. It then counts as a viewer of that token, or gets `OVERLOADED`. A token without the prefix `tdm_` now has a share too.

## Tests

`ViewerTest.tunnelsOfOneTokenLeaveViewersForOthers` and `tunnelsWithoutHelloAreNoViewersAndGiveWayToNewConnections`, and `recovery/tunnels_take_all_viewers.py`.

## Cost

If more tunnels than the limit on other connections are in their handshake at once, the oldest are closed and reconnect.
