# What a client does in and after an outage

## Problem

With 8% of the partitions unavailable, 85 to 99% of the unaffected exchanges were on time, and 47 to 67% when the nodes returned ([benchmark-faults.md](benchmark-faults.md)).

- Every probe listed and sorted all waiting transactions, and deadlines were found by a scan that could take a tenth of the loop.
- Retries go first, which is right after a failover. After an outage, every new exchange waited for the whole backlog.
- A full disk did not count as an outage, so its transactions could fill the submission buffer.
- The pipelined successors of a refused transaction went on to the leaders, which logged and aborted them.

## Decisions

| Change | Rejected |
|---|---|
| The waiting chains are indexed by their newest transaction, with a running sum of bytes. A drop visits only what it drops. | An index of transactions: its stale entries would keep their payloads. |
| A scan queues the deadlines of the next 50 µs per waiting transaction. | A queue of all deadlines costs every exchange. |
| A backlog gets half of the window, and a tagged field gives it its own turn at the gateway. | Only the half: that is still a second of work, and the gateway cannot see a transaction's age. |
| The gateway refuses the successors of a refused transaction. | |

In the simulator, the p99 of the other senders was 2.2 s while the backlog of 10 s drained through one link. It is now 52 ms.

On 12 nodes that share 11 cores, two members of a replica set were killed for 20 s at 21,000/s. These are single runs, with the share of unaffected exchanges within 100 ms in each window of 5 s.

| Version | During the outage, % | The window of the restart, and the next, % |
|---|---|---|
| One count of held bytes per connection | 93.7, 97.7, 96.9, 96.5 | 79.0, 42.3 |
| One per flow, limits by the geometric mean, and cheaper loops | 96.7, 99.3, 99.2, 98.9 | 72.1, 65.8 |
| The final one | 90.6, 90.6, 87.7, 85.0 | 59.1, 65.4 |

The last run had 27,000 aborts instead of 4,000 to 9,000, probably because a busy inbox was in doubt, as in one of three runs before these changes.

The return was not solved either. The backlog drains at 55,000/s, which takes most of the cores, while two cold nodes catch up. Busy inboxes probably wait for those nodes.

## Failing fast

`failFast` gives up a sender's order across a retry, so it is off by default. It acts on a full disk, and on a condition `outage` that the gateway sets only if
the partition has no leader and no election has just begun. Any `UNAVAILABLE` would have been simpler, but a suspect leader or a rolling restart would then fail commits.

A transaction in doubt cannot be given up, because it may commit after its successors. Its call ends with an unknown outcome, and the sender's later commits fail at once instead of waiting.

A partition counts as unavailable after 0.8 s without a leader. At first it was 120 ms, and an election under load takes up to 200 ms.

## The backlog follows its latency

Half of a window was still about 12,000 transactions in flight on 12 nodes. The Java client now grows the backlog's bytes in flight while its commits are within 20 ms of the mean before the outage, and shrinks them otherwise.
It keeps a quarter of the other senders' bytes in flight, so that it drains even if the cluster has become slower. The Python client keeps the half. A limit at the gateway was rejected, because its lowest latency does not show an overloaded CPU.

The benchmark had been part of the problem. It counted exchanges to the unavailable partitions as unaffected from the restart on, although a node needs over 2 s to start. It now waits until they serve, so the figures for the return are not comparable with those above.

One run each on 12 nodes, at 12,000/s with only the first compiler, gave these shares of unaffected exchanges within 100 ms:

| Version | The window of the kill, % | During the outage, % | The window of the return, % |
|---|---|---|---|
| Before | 96.1 | 99.4, 99.2 | 79.5, as counted before |
| With this and [the choice of the last voter](last-voter.md) | 99.1 | 99.4, 99.2 | 96.3 |

The middle did not change, because the same sender was in doubt in both runs, and its count was just below the threshold. We lowered that from 6 to 4 afterwards. These are three runs each of the result, at 21,000/s on 25 cores of a quiet machine, with an outage of 13 s plus the start:

| | The window of the kill, % | The next two, % | The return, % | The next, % |
|---|---|---|---|---|
| Without keys | 97.5; 98.7; 97.8 | 99.8, 99.8; 99.9, 99.9; 98.4, 97.9 | 97.8; 97.3; 96.6 | 99.9; 99.9; 99.6 |
| With keys, and 48 clients | 99.6; 99.5; 98.9 | 99.9, 99.9; 99.9, 99.8; 99.5, 99.5 | 97.4; 99.0; 98.9 | 100; 100; 99.8 |

The late exchanges of the outage go to streams in doubt, or come from senders that have written to one. At the return, some wait behind their own sender's backlog.
