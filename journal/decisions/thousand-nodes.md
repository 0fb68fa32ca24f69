# Costs at 1,000 nodes

## Problem

On machines of one core a small packet costs 65 to 180 µs of CPU, nearly all of it outside the server's process. An exchange took 22 packets with TCP's acknowledgements, and
those machines carried 90 to 140 exchanges a second each ([separate-machines.md](../measurements/separate-machines.md)). `status` took 3 to 9 s, and named hundreds of nodes when ten had broken links.
A review listed seven more costs that grow with the cluster.

The simulator counts writes to sockets (`PeerTraffic`). It has no acknowledgements and no CPU, and **no figure here is from separate machines**. The load has one client with a placement key per node,
150 exchanges a second each, and links of 1 ms.

## Packets per exchange

At 100 nodes a node sent 1,703 packets a second, or 11.3 per exchange. It sent 1,130 replication messages, 150 `PREPARE`s, 312 votes, and 107 probes and heartbeats.

**Replication** uses only four links, so holding its messages bounds its packets. The cycle did not hold them: 1,700 messages a second are far below its threshold, and the loop's utilization does not show the
CPU that the network takes. A message now counts up to ten times on a node whose budget of packets is small. Figures are for 24 nodes at the cycle's full scale.

| Longest hold; cycle; sync interval, ms | Packets per exchange | p50, p99, ms |
|---|---|---|
| None, at 100 nodes | 11.3 | 5, 19 |
| 8; 2; 4 | 6.2 | 21, 42 |
| 16; 2; 4 | 4.6 | 37, 74 |
| 16; 4; 4 | 4.6 | 45, 87 |
| 24; 4; 8 | 3.9 | 65, 132 |

The first version applied that weight at any cluster size. It would have added about 15 ms to the commits of three small nodes under a light load, so the weight now starts above 20 nodes.

Real processes then showed that the server's own CPU matters too. 80 nodes, each configured for one processor and with only the C1 compiler, shared 28 cores at 12,000 exchanges a second. TCP segments include acknowledgements and the clients'.
Most of the CPU was the loop's user time, with a message or two per iteration.

| Cycle; sync interval; longest hold, ms | Runs | Segments per exchange | CPU per exchange, µs | Delivery p50; p99, ms |
|---|---|---|---|---|
| Before these changes | 3 | 12.9 to 13.4 | 1,992 to 2,041 | 16 to 22; 102 to 120 |
| 2; 4; 16, alternating with the above | 3 | 10.0 to 10.3 | 1,802 to 1,825 | 27 to 31; 108 to 144 |
| The same, on a later build | 1 | 10.7 | 1,706 | 29; 91 |
| 4; 8; 16 | 1 | 10.3 | 1,481 | 29; 113 |
| 5; 10; 20 | 1 | 9.8 | 1,418 | 37; 90 |
| 8; 8; 16 | 1 | 10.1 | 1,321 | 35; 74 |
| 8; 16; 24 | 1 | 9.4 | 1,076 | 38; 76 |
| 4; 8; 16, with C2 | 1 | 9.4 | 2,320, of which 1,158 compiling | 65; 389 |

So such a node multiplies all three defaults by four, to 8; 16; 32. The server keeps C2: its threads have a low priority, which may protect a node better on a core of its own than among 80 processes. The load generator has no such priority, and uses only C1 on one processor.

**Durability queries.** A leader forgets a transaction once its peer's watermark covers it, and every vote carries one. Among 1,000 nodes two leaders exchange a vote every 3.3 s, so by arithmetic 64% of the transactions
were still waiting after 1.5 s. Each then took a query and an answer, beside its three other packets between distant nodes.

| Option | Verdict |
|---|---|
| Spread all watermarks through a tree | Not built. Forgetting also logs a dependency on the peer's entry, so every node would receive 80 KB a second. |
| Let queries wait in the session for the link's next packet | Not built. It needs a flag for the answer, and that next packet usually is the vote that makes the query unnecessary. |
| Ask only after 4 ms per partition, and at most 10 s (chosen) | About 5% are still waiting then. A node keeps about 1,500 finished transactions instead of 450. A split's drain still asks at once. With 400 nodes, 1,600 partitions and 60 exchanges a second each, which is the same rate per pair, 7% were queried. |

**`FINISH`.** An idle client cost a message in each partition that it had touched. So did, every 0.7 s, a busy client with one transaction in doubt, which in an outage is most clients. Pacing would only spread a message that
frees one result. It now goes to over 256 partitions only if it frees four results in each; otherwise the horizon removes them.

## Idle packets

An idle node sends 107 packets a second at 100 nodes: 40 heartbeats, and 33 probes and as many answers. The minority rule needs those probes at any size. Two rates did grow.

- Keepalives, by one per session every 15 s unless a probe came first. The interval is now at least 100 ms per session.
- Probes of the direct link of a relayed session, by one a second each. A node with 400 broken links made 400 connection attempts a second, and now makes 20.

## Status

The asked node handled two packets per member, and waited 1 s plus 2 ms per member for any that was silent. A member of each group of 32 now collects that group's reports. Cached or gossiped reports were not an option:
`safe-to-stop`, recoveries and revocations need reports from after the call. The timeout is 800 ms, and a node that misses it is probed, so that the next call need not wait for it.

A broken link is attributed to the end that has more of them.

## The review's list

| Cost | Result |
|---|---|
| Timeline verification | The queries to one node already shared a packet, so one query per pair would save only decoding. Rounds are now paced by nodes, at 250 packets a second instead of up to 10,000 messages. The timeout counts from the last answer. After a power loss, 400 simulated nodes were healthy in 3 s, with 9.5 packets per ordered pair. |
| Dependencies | A bit set keeps them in order, so a checkpoint sorts nothing. Arrays by id were written first, but ids are sparse, and one deep split would have cost each replica 512 KB. Encoding 4,000 stays on the loop, once per checkpoint. |
| Probes after an election | Unchanged. Close elections already share them, and each is a route that a gateway waits for. Forming 400 nodes took 2.9 probes per ordered pair. Each new route did visit every partition, which it no longer does. |
| The cleaner and log repair | Both visit only the partitions that the store has. |
| Listings | They already asked all partitions at once. A test now pins that. |
| Two partitions per node instead of four, for fewer packets | Written and dropped here. With one key per client only one partition of a node has streams, and no count of packets depends on the others. |

## Growth

`bin/bench-growth` ran twice, with 48 processes on one machine. Neither run had a violation, an unfinished exchange or an ended follow. Both reached 192 partitions and 4 replica peers per node.

| Cores | Rate | Grown after; shrunk after | Kills | Delivery p50; p99; worst |
|---|---|---|---|---|
| 18, shared with other work | 600/s | 50 s; 175 s | 3 | 32 ms; 3.6 s; 10 s |
| 32 | 3,000/s | 53 s; 127 s | 2 | 48 ms; 1.7 s; 5.8 s |

The worst windows were those in which 45 JVMs started. Windows of the removal also reached 2.4 s on the quiet machine, and no cause was isolated.

## The benchmark

With 1,000 shards, each asked for placement keys, which made every node report 1,000 times. Now only shard 0 asks. Shard 0 also answered 64,000 clock requests through the cluster, and 2,000 datagrams a second during the load,
which would take 40% of its core. Those are now 4,000 and 200.
