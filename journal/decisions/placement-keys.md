# Placement keys

## Problem

An exchange crosses three sessions: from the gateway to the sender's leader, on to the receiver's leader, and from there to the receiver's gateway. Each hop costs packets and a hold.
A client's own streams were spread over all partitions, so no choice of gateway could be near them.

## Decision

A name's first non-empty `{KEY}` replaces the name in the routing hash, and a client with that key connects to the partition's leader. One key is one hash, so no split divides it.
Redis Cluster hashes the whole name if its first braces are empty. We skip empty braces, so that a prefix with `{}` does not switch a key off. The key can be anywhere, because rules and grants match the start of a name.

The gateway decides where the client belongs, and the client knows no hash and no map. Both clients therefore needed only a field in `HELLO`, and a rule for when to ignore an assignment.

| Question | Choice | Rejected |
|---|---|---|
| A connection reaches another node | `WELCOME` assigns the leader, before any follow opens. The client ignores an assignment at the destination of a move, so two stale nodes cannot pass it back and forth. | A `MOVE` after the start, which opens every follow twice |
| The leader changes | `MOVE` after 3 s, or at once from a slow or stopping node | Always at once: the client's load would follow each transfer that its load has caused |
| A move fails | The gateway repeats `MOVE`, and the client ignores it for 10, 40, 160 and then 600 s | The 600 s of other clients: one leader that dies during a move would cost ten minutes |
| Commits in flight | Sent again, as after any reconnect | Waiting for them, which is slowest just when the node is slow. A second connection would break a promise. |
| The connection's loop | Whichever accepted it | The partition's loop, where one thread would carry all of a node's keyed load. Not measured. |
| Choosing keys | A node searches `k0`, `k1` and so on, for the leaders in turn | A search in each client library |

The balancer counts keyed clients as load, and so moves the others away from them.

## Gain

`quarter-peak` and `quarter-peak-placement` ran alternately at 37,500/s on 12 nodes of an otherwise idle machine with 32 cores, at d11703dd, with 28 s of warm-up and 15 s measured. The disk wrote 300 MB/s, and every check passed.
The host was short of processors during the first two pairs.

| | Without keys | With keys |
|---|---|---|
| Server CPU per exchange, µs | 158, 171, 134 | 126, 132, 106 |
| Delivery p50, ms | 15.7, 14.6, 13.2 | 10.6, 11.4, 10.1 |
| The median window's p99, ms | 34.8, 21.4, 19.1 | 15.9, 16.6, 14.5 |
| The worst window's p99, ms | 159, 21.5, 19.1 | 16.8, 16.6, 14.7 |
| Aborts in the whole run | 167, 167, 6 | 11, 0, 0 |

The probe had predicted no saving of CPU; it is about 21%. Before [the cycle](../../docs/internals/cycle.md), one pair at 20,000/s on 11 cores gave 363 and 289 µs, and a p99 of 19.7 and 12.4 ms. Nothing was measured on separate machines.
`PlacementKeyTest` shows that the path is local: an exchange within one key commits and is delivered while every session is cut.

One run with keys at 25,000/s on 11 cores stopped a node, and later delayed one by 60 ms. Its clients moved 6 times, with 20 aborts and no violation. The worst deliveries were 573 ms at the stop and 393 ms at the delay.
Both include the moves of the leaderships.
To time a client's move alone, a patched benchmark reconnected one client with 6,250 follows in every second window of such a run. Those windows had worst deliveries of 145, 123, 81 and 113 ms, and the others 68, 53, 63 and 86 ms.
No window's p99 was above 39 ms, and the run had one abort. So a move still makes a few deliveries late.

## Costs

A key's streams share one loop, so one key cannot exceed one thread, and the receivers' skew is no longer averaged over a node's partitions. A keyed name is hashed twice at the gateway, and every name is scanned for a brace.
A client whose token limits its follows does not move while it has any, because only the destination knows whether they fit.

## Upgraded clusters

Release 0.2.0 accepts braces in names, and the new hash would look for such a stream in another partition.

| Option | Verdict |
|---|---|
| Keys only in new clusters | Safe, but nearly every existing cluster would lose them for nothing. |
| An operator's command that fences, scans and switches | The fence must reach every node and survive old disks. |
| Move the streams | It needs a transfer of streams between partitions, for a rare case. |
| Start undecided, and decide once (chosen) | Metadata without the field is the fence, so every node has it from its first start. |

The leaders search their streams, deleted and undecided ones too, and the senders of their idempotency keys, since a sender need not have a stream. They report only a name that would *move*. A second
decision, after a recovery of the controller has lost the first, therefore has the same result. Real directories of release 0.2.0 gave `whole_name` with a stream `a{k}`, and `placement_key` without it.

The first version hashed whole names while undecided, and refused keyed names only at gateways. A simulator seed that repeats the decision under load then found a torn snapshot: a `stat` was admitted under one rule and routed under the other.
Leaders now refuse such names too, and an undecided map hashes by key.
