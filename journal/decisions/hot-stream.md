# One very busy stream

## Problem

`hot-inbox` sends half of 100,000 exchanges a second to one stream, so its follow gets 100 MB/s. In one run the median delivery
was 18 s and did not recover, although the commits kept up.

## Cause

A follow that once lacks credit is behind, and fetches. It had one fetch of 512 KiB in flight, and a round trip through the busy
loop took 5 to 8 ms: at most 100 MB/s. So it never gained. After a second its records had left the log's memory, and then it read
them from disk one at a time. An earlier run at 80,000/s had stayed below that edge.

## Changes

| Change | Why |
|---|---|
| A fetch may hold 2 MiB | Its rate must exceed the stream's |
| Records that lie within 16 KiB of each other share one read of up to 256 KiB | A busy stream's records are neighbours in an entry |
| The client returns byte credit at a quarter of the window, not half | 30 ms of slack at that rate instead of 20 |

They were measured together: the follow recovered from 1.6 s behind during the warm-up, and the median was 39 to 57 ms.
The first version of the shared read could span bytes that were not yet synced, after a restart. 15 of 2,000 simulator seeds found that.

Several fetches in flight per follow were not built: the follow's memory has no room for their state.

## What limits it now

The loop that leads the partition. It was 84% busy at 40,000 results/s and 95% at 50,000, while the node's other two were at
31 to 62%. About half of its time is the hot partition's; the rest is a session, clients and fifteen other partitions, which a hash
assigned to it. Moving those away from a busy loop is the next step. Partitions and sessions cannot change loops today.

At 809b1d5, which compiles without uncommon traps, the full workload committed 91,000 of 100,000/s, with a p50 of 57 ms and a p99 of 9.6 s.
Gateway balancing moved clients 29 times in that run, and 16 times at half the rate, with no fault. Whether the moves add to the tail was not tested.
