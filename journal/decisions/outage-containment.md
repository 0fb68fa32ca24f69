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

The last run had 27,000 aborts instead of 4,000 to 9,000, probably because a busy inbox was in doubt, as in one of three runs before these changes. Letting the busier side vote last, also with a predecessor, was not tried.

The return is not solved either. The backlog drains at 55,000/s, which takes most of the cores, while two cold nodes catch up. Busy inboxes probably wait for those nodes. A lower target for the backlog was not tried.

## Failing fast

`failFast` gives up a sender's order across a retry, so it is off by default. It acts on a full disk, and on a condition `outage` that the gateway sets only if
the partition has no leader and no election has just begun. Any `UNAVAILABLE` would have been simpler, but a suspect leader or a rolling restart would then fail commits.

A transaction in doubt cannot be given up, because it may commit after its successors. Its call ends with an unknown outcome, and the sender's later commits fail at once instead of waiting.
