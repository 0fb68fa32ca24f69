# Open follows stopped at a gateway without room for them

## Finding

Independent testers (models) found three forms. The balancer moved five dashboards to a new node, where two thirds of their follows stopped. In a rolling restart,
a token's `--max-follows` ended open follows for good. After a silently dropped connection, a client's own old connection used up that limit.

## Cause

The balancer weighed only bytes per second. A client retried refused follows at the same gateway for ever. The token's limit gave a reopened follow the final error of a new one.
A node replaced a client's old connection only if both were on one event loop, and only after it had counted the new one.

## Fix

- A node that accepts clients states its free follow memory, and only clients that fit move. A client with follows under `--max-follows` does not move.
- A client leaves a gateway that goes on refusing its follows. It searches in rounds with growing intervals, because every node may be full.
- A reopened follow gets the retryable `OVERLOADED` at the token's limit.
- A node closes the old connection of a client id on any loop, once the new one is in use or would exceed a limit. Until its follows are released, refusals are retryable.

## Options that were rejected

Admitting every reopened follow would let failovers exhaust a node's heap, and any client could claim that a follow is reopened.
A first version left after any lasting refusal. `FollowRecoveryTest` showed that a client whose 100,000 short follows were taking turns then moved for nothing.
It also closed the old connection at `HELLO`. A node that woke from a pause then let an abandoned attempt close the live one.

## Test

`FollowPlacementTest`, and the Python client's `test_leaves_a_gateway_that_goes_on_refusing_its_follow`.
On real processes: `fleet/balancer_strands_follows.py`, `clients/token_follow_limit.py` and `edge/token_limit_ends_follows.py`.

## Cost

A client with more follows than any node has room for reconnects up to eight times about every 6 minutes, and more often at first. Clients with follows under
`--max-follows` are not balanced. Two copies of one client on one node now always displace each other, and not only when they share a loop.
