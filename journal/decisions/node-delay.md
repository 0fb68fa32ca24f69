# One measure of a node's delay

Extended by [cpu-wait-and-loss.md](cpu-wait-and-loss.md).

## Problem

Every busy inbox and every sender's chain soon touches every node, so one slow node delays nearly all exchanges. Release 0.2.0 had three rules against that:

| Rule | Why it failed |
|---|---|
| [The mean round trip of probes](slow-nodes.md) | It moved one leadership per loop every 2 to 8 s, and no client. Each node's mean included its slow peer, so it could not fire on three nodes. |
| [Counts of congested links](../bugs/sessions/slow-node-link.md) | It needed 400 ms of delay, and exempted a node whose loop was busy half of the time. That exemption was the open case `slow_node_link.py --steady`. |
| A stalled disk | It is a failure after 2 s, and stays as one. A slow disk was not covered. |

[The benchmark's faults](benchmark-faults.md#slow-nodes) confirmed the first cause: with 100 ms of delay the p99 was still 117 to 231 ms after 20 s, and with two starved nodes it never fell.

## The measure

| Option | Verdict |
|---|---|
| The latency of real appends | Not built. It needs load, and a timestamp on the hot path. |
| A ping that is answered at once | Not built. A starved node sends only while it runs, and the answer returns within the same slice. |
| An echo on the commit lane, which the peer holds until its next heartbeat | Chosen. It arrives at a random time, waits behind real traffic, and needs no packet of its own. |
| The mean over a node's links | Rejected, as above. |
| The minimum over its links | Chosen. It names the right node from three nodes on, and with several slow neighbors. |
| The mean over time | Rejected on paper: one pause of 300 ms adds 7 ms to a mean over 2 s, even with samples capped at 50 ms. |
| The upper quartile of 2 s | Chosen. It rises after 0.5 s of slowness. |

The round trip passes only loop 0 and the session's loop. The node adds the lateness of its timer, the wait of a task on its slowest loop, and the age of a sync that has outlasted a tick.
An echo every 100 ms put 254 frames a second on an idle node of 48, above the tested limit of 250, so it goes every 200 ms.

Measured delays on 12 nodes at 21,000 exchanges a second: 3 to 7 ms when healthy, 22 to 26 ms when stopped for 60% of the time, and 102 to 106 ms with a delayed link. A restarted node shows 127 to 335 ms while it catches up.

## The decision

Each node judges itself against the median of the last 64 nodes whose probes it has received. No controller takes part, and the work per node is constant.

- **Distance.** A zone's own median replaces a lower cluster median. A far node that is alone in its zone cannot be told from a faulty one, and stays a follower, which is also the better placement.
- **Overload.** Queues form at the one node that saturates first, so a ratio alone would make that node shed its work onto others that are nearly as full. The median utilization must therefore be at most 75%.
- **A wrong first version** counted a stopped node's last report as spare capacity. In a rolling restart of three nodes, the cold node then became slow just as the second one stopped, all 48 leaderships went to the third,
  and the worst delivery was 9.6 s. Half of the nodes must now remain available.
- **Oscillation.** A node takes work only below a lower threshold, one step at a time, so it can settle at a part of its share. The first version stayed out for 5 s, and twice as long
  if it was slow again within a minute. On 48 machines, of which a quarter lost up to 2.6 of 4 cores, 13 nodes then became slow four or five times in 110 s, with 222 to 421 transfers. Without work they measured as fast, and 2 to 10 s after
  their return they had 40 to 220 ms against a median of 12. The time now starts at 15 s and grows fourfold, and the return takes one step per 2 s. That has not run on separate machines yet.
- **Simultaneous overload.** In the simulator, equally congested links reached one node 0.8 s before the others, and it shed everything. The second of evidence now starts again when the baseline doubles, and a peer
  that is above the limit gets no leadership.

A guess that was wrong: the leader of a very busy stream was expected to look slow, and to pass that stream around. With 72,000 results a second into one stream on 12 nodes its delay stayed at 5 to 6 ms, so no rule for busy
partitions was built. In an overload of three nodes to 250,000 exchanges a second, all delays rose to 20 to 47 ms and nothing moved. While all processes of a new cluster compile their code, up to three of 12 were slow once.

A single slow link between two healthy nodes now moves nothing. The old rule made both ends give up everything for 30 s.

## Measured

One run each on 12 nodes at 21,000 exchanges a second, with results of 256 bytes. The figures are the delivery p99 of each second, in ms.

| Fault | Before it | Its first seconds | The rest of its 20 s | The node's return, at worst |
|---|---|---|---|---|
| 100 ms of delay on one node | 18 to 22 | 387, 399, 144 | 16 to 25 | 41 |
| Two nodes stopped for 60% of the time | 15 to 19 | 45, 46, 211 | 15 to 22 | 91 |
| The same, with placement keys | 10 | 34, 35, 35, 442, 84 | 12 to 14 | 58 |

One run on 6 nodes that shared 6 cores, at 55,000 exchanges a second, with each fault for 15 s. The figures for 0.2.0 are from an earlier run, and cover the whole fault.

| Fault | p99 with 0.2.0, ms | Worst second | From then on |
|---|---|---|---|
| 60 ms of delay | 384 | 1,146 | 22 to 29 after 5 s |
| 100 ms per sync | 32 to 34 | 96 | 21 to 33 after 3 s. The node sheds its work, although that gains nothing here. |
| Stopped for 70 ms of every 100 ms | 303 | 3,629 | 21 to 25 after 7 s. The first seconds are worse than before, and the cause was not traced. |
| 3% of packets lost | 2,600 | 634 | **163 to 634 in all seconds but one.** The node kept its work. |

The likely cause of that miss is that a retransmission stalls each link for under a quarter of the time, which the quartile ignores by design. A higher quantile over about 10 s is the next thing to try, once the simulator can lose packets.

## A timeout that this exposed

The first run with starved nodes had one delivery of 3.1 s. A client had left the slow gateway and resent its transactions, and the old gateway's `PREPARE`s arrived afterwards. The coordinator remembers one gateway per
transaction, so it answered the old one, and the new one waited for its timeout of 3 s. The coordinator now sends `RESEND` to a gateway that it displaces. `MovedClientTest` fails without that.
