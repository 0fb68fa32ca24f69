# Liveness per node pair, not per group

## Problem

With a heartbeat every 100 ms, 48 groups on 3 nodes exchange about 1,900 messages a second while
idle, and a dead leader is replaced only after a timeout of several heartbeats. The targets are an
idle node at a few percent of a core, and delivery within 0.5 s of a kill.

## Options

| Option | Outcome |
|---|---|
| Heartbeats per group | Not built: the cost above grows with the group count. |
| Heartbeats of all groups in one message per pair | Not built: fewer packets, but still work and a timer per idle group. |
| A follower trusts its leader while the leader's node is alive | Chosen. A healthy idle group has no timer and sends nothing. |

## What replaces the timeout

A heartbeat also says "I still lead". Without it, each way of losing a leader needs its own signal.

| Event | Signal |
|---|---|
| The process dies, or messages are lost | The session is reset. Followers start a pre-vote at once, 20 ms apart in order of rank. |
| The node is silent, or its disk hangs | Its liveness drops. A leader without a disk or a live quorum also resigns. |
| The leader steps down | It sends a resignation. Followers remember it, because it can overtake appends on another lane. |
| Anything else | A member that refuses a pre-vote because it trusts a leader asks that leader whether it still leads. |

A wrong suspicion is cheap: the pre-vote fails, and the leader answers it with a probe. A reset never
triggers a message directly, only a timer with backoff, because a message to an unreachable node
causes the next reset.

## What the first version got wrong

`ReplicationScenarioTest` measures the simulated time from the fault of a busy leader to the next
*active* leader, with 1 ms syncs and a liveness timeout of 400 ms. It failed its 200 ms bound. The
guess was split votes. The traces showed none, but two other causes:

1. The election took 3 to 30 ms, and then the new leader could not commit its first entry: the only
   other voter had been the slower follower, and its catch-up was rate-limited. A read that a quorum
   waits for now goes first, at any rate.
2. The follower with the longer log had suspected the leader early, and its pre-votes had backed
   off. When the other follower lost the leader too, it could not win, and both waited. A
   pre-candidate now resets its backoff on any change of liveness, and answers a pre-vote from an
   older log with its own.

| 500 seeds, simulated ms | p50 | p99 | max |
|---|---|---|---|
| Kill, before | 59 | 239 | 287 |
| Kill, after | 48 | 110 | 118 |
| Power loss, before | 123 | 488 | 600 |
| Power loss, after | 104 | 459 | 526 |

The two changes were measured only together. The slow kills that were inspected all had the first
cause, and the slow power losses the second. Power loss is often noticed before the liveness timeout
here, because the test's network resets a session soon after it loses a message.

The commit index rides on appends. Its separate notice first fired at most 20 ms after a commit, which
under steady load is up to 50 needless messages a second per follower. Now every commit postpones
it, so it is sent only after 40 ms without traffic.
