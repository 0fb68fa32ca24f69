# Placement and moves

## Copysets

Heartbeats and replication batches are per node pair, so a node should have few replica peers. Figures
are arithmetic for 48 nodes and 3 replicas; only the ring was built.

| Layout | Peers per node | Two random failures stop some partition | A failed node's leaders go to |
|---|---|---|---|
| Random, 192 partitions | about 19 | 40% | up to 4 nodes |
| Disjoint triples | 2 | 4% | 2 nodes |
| Ring of overlapping triples | 4 | 9% | 2 nodes |

Triples need a node count that is a multiple of three. The ring takes any count and has one copyset per
node, so leaders and replicas are exactly even when the partition count is a multiple of the node count.
With unequal zones the ring is uneven where it wraps; the rebalancer then makes a few moves after `init`
(one replica at 200 nodes in 3 zones).

Partitions are dealt to nodes in the order of the hash that assigns them to loops. Each loop owns a
contiguous range of that order, so leaders are even over the loops for any loop count, which the metadata
therefore does not need. A property test showed that an incomplete last round can put one more leader on
a loop; even replica counts were kept in preference.

The first version listed followers in ring order. The first follower campaigns first, so killing one of
three nodes left 32 and 16 leaders. Followers now rotate.

## Small zones and missing zones

The zone rule was a hard limit that treated a zone of one node like any other. One node without `--zone` beside 48 in two zones got 192
of 192 partitions, and so did the last live node of a zone. Both now get 36. A zone is now a cost, under a limit per node.

| Limit per node | Verdict, by arithmetic |
|---|---|
| Twice the mean of the live nodes | With 9 nodes and two of one zone lost, a seventh of the partitions would not be rebuilt. |
| Three times the mean of the live nodes | The limit rises as a zone dies: 54 for the last of 16. |
| Three times the mean of all staying nodes | Chosen. Up to 9 nodes it never applies. |

A node above the limit sheds nothing to other zones. Otherwise growing a cluster zone by zone would put whole groups into the first zone.

A node without a zone may be in any zone, so beside three named zones it is a last resort. Refusing its join was rejected, because a
cluster must be able to get zones one restart at a time. For the same reason the report is a warning: scripts wait for `healthy` between restarts.

Zone indexes instead of names also made planning cheaper. With 1,000 nodes and 4,000 partitions a plan takes 37 to 64 ms of CPU with a lost
zone, and 41 to 44 ms with unequal zones. With 16,384 partitions it takes 150 ms and 400 to 870 ms, which is still too long for a loop.

## Deltas without a history

Every record carries the version that last changed it, and a bitmap lists the live ids. Any node can then
compute the delta from any older version, and a whole copy is the delta from version 0. A ring of recent
deltas with a snapshot fallback would have needed two code paths. A one-node change at 1,000 nodes is
under 256 bytes.

## Moves

The plan is a function of the metadata and of which nodes answer, so a controller failover loses nothing.
Growth moves no more than the new nodes' share (a property test). Moves prefer partitions that add the
fewest new peers, but that is greedy: peer counts after many changes have not been measured.

Leader counts are evened by chains of swaps. Single swaps can stop at a gradient around the ring, in which
neighbours differ by one and distant nodes by several.

The order of the last two steps was wrong twice:

1. Promote, then remove. On 3 nodes with one wiped disk the voters are briefly {A, B, old, new}, with a
   quorum of 3. Wiping the new disk at that moment stops the group for good. Found by reasoning.
2. Remove any voter that is down, then promote. A voter that was only down could have come back, and
   {A, B} does not survive one wipe. Found by the simulator.
3. Remove first only if the voter's disk was replaced. Release 0.1.0 did this; [replica-moves.md](replica-moves.md) has the current rule.

A leader with stale metadata could re-add a member that had already deleted its replica. So a leader asks
the controller for a permit, which costs nothing on the data path.

Requests to the controller are repeated until the metadata shows their effect, which was wrongly taken to be
harmless. In simulator seed 167 a repeated `drain` arrived after its cancellation and drained the node again.
A request now names the version of the record that it changes.

## Changes under load

`bin/test-operations` ran at 3,000 exchanges/s on 12 CPUs that builds and other clusters also used, at load
averages of 35 to 75. Delivery took seconds in some runs before any change began, so these runs show
correctness and say little about latency.

| Scenario | Violations, failed transactions | Worst delivery | Note |
|---|---|---|---|
| 3 to 12 nodes and back | 0, 0 | 11.9 s | 18 s to grow, 11 s to shrink; 4 leaders on each of the 12 |
| The same with three kills | 0, 0 | 13.6 s | 24 s to grow, 16 s to shrink |
| Rolling restart, CPUs saturated | 0, 0 | 66 s | The load ended before the third restart |
| Rolling restart | 0, 0 | 1.3 s | p99 of the restarts' seconds: 175, 295 and 477 ms |
| One of three zones killed | 0, 0 | 6.3 s and 5.8 s | Two runs |

The goals of 100 ms at p99 while growing, and of 250 ms at worst in a rolling restart, were not met here.
In both growth runs the backlog built up while nine cold JVMs received replicas and leaders. Whether that is only
the shortage of CPU is not known.

After a kill, two simulated survivors lead 24 partitions each. Real ones on the loaded machine led 29 and 19,
probably because the second follower waits only 20 ms for the first.

## Clients over gateways

A random choice gave 48 clients on 3 nodes 20, 14 and 21 connections.

| Option | Verdict |
|---|---|
| Advertise the least loaded gateway | Not built. Clients that start together all see the same stale counts. |
| An overloaded gateway sends clients away | Not built. It is the only option that gives new or restarted nodes clients, but a move delays every follow. |
| Each loop assigns new clients to the gateways in turn | Chosen. No messages, and each loop is even to within one client. |

It helps while each loop sees more clients than there are gateways. For 48 clients on 48 nodes it is little
better than a random choice.

## Changes on a quiet machine

The same scenarios, with the machine to themselves, one run each. None had a violation or a failed transaction.

| Scenario | Worst 5 s window's delivery p99 | Worst delivery |
|---|---|---|
| `grow`, before the change below | 96 ms | 913 ms |
| `grow` | 52 ms | 864 ms |
| `grow-with-kills` | 221 ms | 901 ms |
| `rolling-restart`, before the change below | 251 ms | 393 ms |
| `rolling-restart` | 162 ms | 227 ms |
| `zone-loss` | 43 ms | 113 ms |

Under load a restarted node gets its own leaderships back only after 15 s. In a rolling restart it thus led nothing when the next
node stopped, and then received half of that node's partitions at once, with no stream loaded and no code compiled. A stopping
node now prefers a follower that has been alive for 15 s, and under load a move waits for such a successor. The price is an uneven
cluster for a while: after three restarts in 20 s, one node led all 48 partitions.

## The stall of 0.9 s

Each growth run above has one stall of about 0.9 s. The first guesses were a new leader that still had to apply its backlog, the
peer timeout, and a transfer that times out. The report refuted all three: the p99 of that second was normal, so under 30
transactions were late, and a stopped partition would have delayed over 100. The counters had no `raft.transfer_timed_out`, but they
had `commit.recovery_timeout`, which fires after 800 to 900 ms.

A log line at that timeout showed the order of events:

1. A coordinator aborts, answers its client, and sends its no vote to the participant's leader, which is just handing over.
2. The new leader inherits the prepared transaction and queries the coordinator. The query leaves from the partition's loop, and so
   overtakes the leader's claim, which passes through the control loop.
3. The coordinator repeats its no vote, to the old route. When the claim arrives, it repeats the messages of its unfinished
   transactions, but an aborted one is finished.

Usually the client sends the transaction again, which repeats the vote. Here it had its answer. The same order follows a kill, so
this was a defect of every failover. `StaleRouteTest` took 805 to 825 ms in six of six seeds.

| Option | Verdict |
|---|---|
| Answer a query to the node that sent it | Not built. It misses a no vote that is sent after its `FENCE` is applied, or in answer to a vote. |
| A new leader queries again after 100 ms | Not built. It shortens the stall, and doubles the queries of every failover. |
| A leader keeps its no votes for 800 ms, at most 1,024, and repeats them when the route changes | Chosen. It restores the rule that a route reset repeats whatever may be lost. |

A repeated `SETTLED` is lost in the same way, and is asked for again after about 7 s. No client waits for it, so it was left.

## At 15,000 exchanges a second

One run each, with the machine to itself. None had a violation or a failed transaction. The hypervisor withheld up to 3.6 cores.

| `grow` | Data | Growing, shrinking | Windows with a p99 above 100 ms | Worst delivery |
|---|---|---|---|---|
| One loop per node, before the fix above | One disk | 41 s, 63 s; the load ended first | 160, 166 ms | 553 ms |
| Three loops | One disk | 28 s, 62 s | 203, 117, 111, 182 ms | 336 ms |
| Three loops | tmpfs | 9 s, 15 s | 166, 102 ms | 324 ms |
| The same, with paced transfers | tmpfs | 13 s, 16 s | 123 ms | 297 ms |

- **Catch-up saturates a shared disk.** It read 650 to 1,050 MB/s, and a flush took 2.7 ms instead of 0.15. A partition's entries are
  small and lie between those of 47 others, so each probably costs a block or two. `catch-up-rate` counts only their own bytes. Left as it is.
- **Transfers came in bursts.** A leader whose replica moves hands over as soon as the new voter is in place: 40 transfers in 1.5 s,
  some partitions twice. Each costs its partition about 100 ms, and 1% of a window is about ten of them. Under load a node now
  makes about one such transfer a second. A drain under load takes that much longer. The gain rests on one pair of runs, which also differ in other commits.
- **The rehearsal stopped early.** `status` is healthy between two batches of moves, and the second and fourth runs began to shrink
  after about 86 of 108 moves. The script now waits for even replica counts, so these times of growth are too short.

A rolling restart delayed no transaction by more than 174 ms, and the loss of a zone none by more than 197 ms, both on the disk.

## The four scenarios at `23f7e17`

One run each, with no violation and no failed transaction. Another cluster kept 10 of the 32 CPUs busy, 6 of which the nodes also
used, so these are not the figures of a quiet machine.

| Scenario | Rate, data | 5 s windows with a delivery p99 above 100 ms | Worst delivery |
|---|---|---|---|
| `grow`: 30 s to grow, 15 s to shrink | 3,000/s, disk | 106 and 128 ms, of 18; the run's p99 is 61 ms | 252 ms |
| `grow`: 48 s, 28 s | 15,000/s, tmpfs | 211, 135 and 705 ms, of 18 | 1.5 s |
| `rolling-restart` | 15,000/s, disk | 128 ms | 202 ms; acknowledgement 206 ms |
| `zone-loss` | 15,000/s, disk | 101 and 119 ms | 197 ms at the kill, 249 ms at the return |
| `grow-with-kills`, on a separate machine of 8 cores | 3,000/s, disk | 16 of 18, up to 4.6 s | 6.6 s |

So the stall of 0.9 s is gone at 3,000/s, but growth does not keep every window's p99 within 100 ms. The slow seconds are those in which
nine JVMs start and catch up, and the first two after nine `node remove` commands start together. Earlier runs began that removal
with about 12 leaders on the nine nodes, and these with about 35. The pace of transfers is per node, so nine nodes still make nine a second.
A limit for the whole cluster would be the next thing to try. Which part of the 705 ms is due to that, and which to the shared CPUs, is not known.

**Starved of CPU, a growing cluster did not recover.** At `bdb6294`, `grow-with-kills` ran on 10 CPUs that other clusters also used, at
a load average of 100. Once the nine nodes started, the rate fell to a few hundred a second, election terms passed 30, and the cluster was not
healthy after 120 s. The delivered records had no violation; the run ended before its final check. `peer-timeout` had its default.
