# One connection per node pair, also while connecting

## Problem

The [audit](../measurements/audit.md) saw up to four sockets to a paused peer, and in seed 55 two sockets for 3.7 s across a partition. The new fault
`partition-in-handshake` stages that state: two restarted nodes without a majority are paused in turn, and their link is then cut. Before the fix it showed four
sockets at each node, and 12 violations of `P6.connections`. There were three causes:

- The search for members opened its own connection to every join address, beside that member's dial or even its session.
- An unfinished connection learned of a cut link only from its timeout: 8 s for a first dial or a search, and 10 s for an accepted socket without `HELLO`.
- A relayed session that ended left its probe of the direct link open beside the next dial. This one was found by reading.

## Options

| Option | Verdict |
|---|---|
| Shorten all those timeouts to 2 s | Not built. They are long because abandoned handshakes slow the start of a large cluster, and because a client may be slow to send `HELLO`. |
| Limit the accepted sockets by remote host | Not built. Before `HELLO`, a peer cannot be told from a client on the same machine. |
| Leave connected members out of the search | Not built. Their answers carry the new addresses of other members, and say whether the incarnation has a majority. |
| Search over the session, and otherwise take turns with its dials (chosen) | A node has one attempt at a time to a member. `PairConnectionTest` checks that every millisecond. |
| TCP keepalive and `TCP_USER_TIMEOUT` until the handshake ends (chosen) | The kernel tells a cut link from a slow process, so the long timeouts stay. A node's call has its own role in `HELLO`, so that the acceptor keeps probing it. |

With both, `partition-in-handshake` has no violation. They were not audited separately.

## What remains

Two nodes can dial each other at the same time, so a pair without a session can have two sockets. If one node is paused just then, its kernel
answers the probes, and both stay until their timeouts. The audit now allows two sockets in an overlapping pause, where it allowed four.
If only the lower node id dialed, a node that starts could not announce itself.

The simulator does not model the probes, so only the audit tests them.
