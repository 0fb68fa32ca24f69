# A node with a slow link kept its leaderships, and stalled commits at the other nodes

Superseded by [node-delay.md](../../decisions/node-delay.md).

## Finding

An independent tester (a model) limited one of three nodes to 10 Mbit/s. Behind one transaction of 16 MiB, small commits waited up to their timeout
of 30 s. With only small commits at 550 a second, they waited 6 to 19 s.

## Cause

Heartbeats overtake the commit lane, so the node stayed alive. When they did time out, its leaderships returned 2 s later. The rule
for [slow nodes](../../decisions/slow-nodes.md) needs 1,000 records a second, and cannot fire on three nodes.

## Fix

`BacklogMonitor` counts a node's links on which messages wait. Neither end knows whose side is slow, so a link counts at both, and the
counts are compared. `FaultHandover` gives all leaderships to a clearly better voter, and resigns if the transfer takes over 600 ms.
A congested link counts for 30 s, and meanwhile keeps leaderships from returning. Only links whose peer still answers count, so a paused node is no slow link.

The longest waits in seconds, on a machine with a load of 45 to 110 on 32 cores. The limit is 5.

| Version | One large transaction | Only small commits | What was wrong |
|---|---|---|---|
| Age of the commit lane, congested from 1 s | 2.2, 1.8, 3.0 | 3.7, 6.7, 5.9 | A transfer waits for acknowledgements on the same lane. |
| Resign after a slow transfer | 17.0, 1.9, 2.1 | 5.3, 3.9, 5.2 | Probably a tie: any queue at the other voter prevented the handover. |
| Compare by a factor, congested from 400 ms | 2.0, 2.1, 2.8, 3.3 | 3.3, 5.3, 5.7, 4.9 | A trace showed the first 3 s of backlog hidden in the socket's buffers. |
| Add the heartbeats' round trip | 16.3, 15.2, 4.4, 30.0 | 8.8, 5.3, 7.0, 3.6 | One late heartbeat made a healthy link count as queued for 30 s. |
| A queue counts after 3 ticks, and for 1 s | 2.0, 1.8, 1.7, 1.8 | 2.8, 1.5, 1.7, 2.1 | Chosen. |

The machine's load was highest for the fourth version, and lowest for the fifth.

## Overload

Three nodes and a generator shared 4 cores, and were offered 400,000 exchanges a second, over ten times what they carried. The fifth version counted a
congested link on every node, and started 95 transfers. So a node whose first loop is busy half of the time now counts none. Two more runs had no congested link and 2
transfers, and one congested link at one node and 42 transfers. Heartbeats timed out 6 to 15 times in every run, also without this rule. No run
reported a blocked loop or a stalled disk. With the exemption of busy nodes, the longest waits on the slow link were 1.7 and 2.7 s, and 1.7 and 1.8 s.

## Tests

`SlowLinkLeaderTest`, which also checks that equally slow links, busy nodes and a paused node move nothing. On real processes:
`testing/faults/reports/slow_node_link.py`, with and without `--steady`.

## Cost

If only the link between two nodes is congested, both give up their leaderships for 30 s. One transaction that occupies a link for
over 0.7 s is enough for that, and is then sent again. While a link has a queue, its nodes send ten small messages a second to each replica peer.
