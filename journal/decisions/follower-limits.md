# Limits on a follower

A leader bounds its own unapplied bytes and checks its replicas' disks. Nothing bounded what a follower stored.

## The apply backlog

In 2 of 100,000 seeds a follower stored entries faster than it applied them, and was 3,900 entries behind when the
run ended. Its cache evicted preloaded streams before their entries applied, so it paid one disk read per entry.
That cause was fixed first. Any other slow follower could still fall behind without bound, win an election with its
complete log, and stall the partition while it applied.

| Option | Verdict |
|---|---|
| Report the applied index, and have the leader wait | One slow follower would slow every commit |
| Delay the acknowledgement, but store | The follower's log stays complete, so it can still win |
| Stop storing at 4,096 entries or 64 MiB, and resume at half (chosen) | It reuses the path for a full log buffer. The follower falls behind in the log, which slows the leader only when a quorum needs it. |

Each stop discards the entries in flight, up to 8 MiB. It also exposed that a leader moved its pin on the log when it
sent entries, not when they were acknowledged. `SlowFollowerTest` fails without the fix of the cache, and without the limit.

## The disk's reserve

A replica that catches up receives writes that were admitted while it was away. On a nearly full disk it used the
whole reserve and exited, and did so again after each restart. That ended 1 of 100,100 seeds, and a node of a soak whose five
nodes shared one disk. Three more seeds ran out of a 512 KiB reserve without a restart.

A follower now stores no payload and no snapshot chunk once half the reserve is used. Entries without a payload still
go in, because a trim is one. A replica that has stopped at a payload never reaches a later trim, so it needs space
from outside, or a snapshot.

## A replica that is created twice

In 1 of 60,000 seeds a node applied late metadata that removed its replica, just after the leader had added it again and
caught it up. The next version created it empty. The group was idle, so the leader kept counting it as caught up, and
tried for ever to hand it the leadership. A replica that discards its log now queries its former voters.
