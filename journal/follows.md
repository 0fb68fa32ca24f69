# Follows

## Problem

One connection carries 40,000 follows or more. Any of them may stall behind any backlog, and must then cost
no more memory than a live one and delay nothing else.

## Decision

A follow is a position and credit. There is one rule for delivery, used by live records and by catch-up
alike: take the record if it is the follow's next offset and there is credit; otherwise drop it. A lost,
late or repeated push therefore needs no handling of its own. The follow is behind, and fetches.

| Option | Verdict |
|---|---|
| A queue per follow, as HTTP/2 servers have | Memory grows with the backlog, or the queue's limit stalls the shared session. |
| Credit sent on to the leader, per follow | The leader would hold state per follow instead of per stream and node, and credit would cross the cluster. |
| Leader pushes to subscribed nodes, gateway decides (chosen) | A record for a stalled follow still crosses one session and is dropped. That costs what a live follow costs. |

## Traps

- **A busy stream never goes live.** A fetch answered on the bulk lane is overtaken by the live records
  published after it, which the gateway drops; the follow is behind again, for ever. An answer that reaches
  the tail from memory is sent on the delivery lane, in order with the pushes.
- **A late answer from the former leader.** After an election the gateway subscribes again. If the old
  leader's answer to the first request still matched, the request would count as done and the new leader
  would never hear of it. A repeated request gets a new token.
- **One silent partition holding the fetch budget.** Fetches to a paused node would block the connection's
  other follows. A fetch stops counting after 250 ms, and none starts while a partition has no leader.

## Reads reuse follows

A read is a snapshot of end offsets, then follows with credit for exactly those records. Paging, flow
control, fairness and resuming after a reconnect exist once. It costs a subscription round trip per read.

## Memory

The leader's subscription is two fields of the stream's own object, so it shares the name and needs no
second lookup when publishing. By field sizes, with compact object headers and a 12-byte name: 104 bytes
on the leader, 72 for the gateway's subscription, 64 for the follow with its table slot.
