# A leader kept every stream that any gateway followed

## Finding

It was a known issue (K-B6), which an independent tester (a model) staged. A client at each of twelve nodes of 200 MB opened 14,000 follows of one partition's streams. Its leader
ran out of heap, and then the next one did.

## Cause

A subscribed stream stays in its leader's memory. Only gateways counted that memory, on the assumption that followed streams are spread evenly over the leaders.

## Fix

A node's leaders share a budget for subscribed streams: the half of `follow-memory` that gateways count for them, and an eighth more. Past it, a leader answers `SUBSCRIBE` with the stream's tail, but
keeps nothing. The gateway repeats refused subscriptions in turn, and each answer lets their follows fetch.

| Other option | Why not |
|---|---|
| End the follows with `OVERLOADED` | Follows that were open before a failover would stop for as long as the new leader is full, and so would reads. Clients also take that error as a reason to change their gateway. |
| Refuse the whole request retryably | A follow opens on the result of its own read, and would then get no record and no error. |
| Send a refused gateway the tail of every written stream | The names that wait for a congested session would have no bound. |

## Test

`LeaderFollowMemoryTest` finds 320 of 600 streams subscribed, and every record delivered. Without the limit it finds 600. In `testing/faults/overload/leader_follow_memory_exit.py`, all 168,000 follows open and no node exits.
Ordinary seeds do not reach the budget. With it patched to 200 bytes, 500 seeds passed with 5 million refusals.

## Cost

A follow of a refused stream gets its records late: a gateway loop repeats 6,400 subscriptions a second, so by calculation 14,000 of them add up to 2.2 s. `explain` does not list such a follow, and its lag is
as old as the last answer. Like any follow that is behind, it can miss a record that is trimmed in that time, and then ends with `OFFSET_TRIMMED`. The result of `SUBSCRIBE` has one more byte per stream.
