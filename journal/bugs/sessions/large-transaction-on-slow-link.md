# A large result with a small receipt never committed over slow links

**Found by** an independent tester (a model).

**Symptom.** On links of 100 Mbit/s between nodes, an exchange with 12 MiB of results timed out after 60 s and about 55 aborts.

**Cause.** A leader knew only the size of its own part. The one with the small part asked after 800 ms, its query overtook the large `PREPARE`,
and the receiver fenced it. Four more timeouts ignored the size in the same way:

| Timeout | Effect |
|---|---|
| A successor waited for its predecessor by its own size | It was aborted. |
| A vote waited 800 ms for its `PREPARE` | It was dropped, and had to be asked for. |
| The last voter aborted alone after 200 ms | A large coordinator's part was aborted while its receiver was busy. |
| The gateway asked for a resend after 3 s | A second copy queued on the slow link. |

**Fix.** A `PREPARE` carries the size of the other parts, if that is 200 kB or more, and all these timeouts allow 1 s per MB of the whole transaction.
A last voter holds such a transaction in memory until the coordinator's vote arrives, so that its streams do not wait for the transfer.

Doubling the timeout with each retry would need no rate, but a leader cannot recognize a retry, and each aborted copy still occupies the link. The former
rate of 10 MB/s is that of the link in the report, and left no slack. Much below 1 MB/s, the largest transaction and its replication exceed a client's default timeout.

**Cost.** A gateway that hangs between two parts, with its sessions alive, blocks the streams for up to 18 s instead of 2.5 s at the largest size. An exchange whose
sender's part has 200 kB or more replicates its two parts one after the other. The `PREPARE` row and the vote each have a new flag.

**Tests.** `SlowNodeLinkTest`, whose 5 cases fail without the fix, and `testing/faults/commit/large_transaction_slow_link.py`.

**Also found.** Seed 176 of the simulator failed in its checker, which did not count the sender's partition and so took a transaction of two partitions for one of one.
