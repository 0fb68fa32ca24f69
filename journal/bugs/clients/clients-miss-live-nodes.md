# Clients did not find the live nodes

## Finding

Independent testers (models) found five forms. Clients on a zone that was cut off stayed there. A client whose cluster had grown, or had
restarted node by node, was stranded when its gateway died. The Java client dialed only the first address of a name. After a zone of 48 nodes fell
silent, some clients had no gateway for 9 to 15 s.

## Cause

A node named only the nodes that it reached, only in `WELCOME` and `GOAWAY`, and the client replaced all that it knew with that list.
The client also took every second timeout as evidence of a slow network, although a third of its addresses were dead.

## Fix

- The new `ADDRESSES` frame is pushed whenever it changes. It also names the members that are unreachable, which the client tries last.
- A node on a minority side prefers no node. Released clients ignore an empty list, so they keep the one that they have.
- Both clients shuffle the addresses of a name, and go on to the next after a failure. Trying them in order is not enough, because a silent
  first address uses up the whole timeout.
- Timeouts grow only after half of the known nodes, or eight, have timed out.

## Options that were rejected

Sending the address in every member's record would lead the clients of a restored copy to the original, which has the same cluster id. A node
therefore names only addresses at which it has reached a member, and says whether that covers all members. Never forgetting an address would make each round
of attempts longer with every replaced machine. Parallel attempts would give a client more than one connection.

## Test

`GatewayDiscoveryTest`, `ClientConnectionTest.silentZoneDoesNotLengthenTheTimeouts`, `NettyEventLoopTest`, and the Python client's `test_connection.py` and `test_silence.py`.
On real processes: `history/client_forgets_majority.py`, `clients/stale_gateway_addresses.py`, `leads/addresses_lost_in_restart.py`,
`earlier/dns_first_address_only.py` and `fleet/clients_wait_on_dead_zone.py`.

## Cost

One frame of at most 64 addresses per client and change. On a network that is too slow for the timeout, a client makes up to eight more attempts before it waits longer.
