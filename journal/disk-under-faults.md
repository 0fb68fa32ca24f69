# Disks under faults, on real processes

Both runs below found a limit that is **still open**. Neither showed a wrong answer.

## Disk use is not flat during a rebuild

An earlier soak filled a 24 GB disk that five nodes shared, although retention ran. The first guess was capacity alone.
That is part of it: retention sees only checkpointed records, the cleaner sees only checkpointed trims, and up to 16
segments wait for reuse. With 4 GiB of retention, each node held 4 to 6.5 GB, for a share of 2.4 GiB.

A soak with one disk per node showed the rest. It ran `soak.json` at 809b1d5 with 6 GiB of retention, on five servers and one
load machine of 8 cores each. A script applied 85 faults: 39 pauses, 34 kills, 8 graceful stops, 2 wipes and 2 rollbacks. It
skipped 8 more disk faults, all bit flips among them, because the cluster was not healthy. There was no network fault.

| Highest on any node, in minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Memory, MiB (4 GiB heap) | 5,125 | 5,497 | 5,524 | 5,206 | 5,176 | 5,302 |
| Descriptors | 235 | 238 | 239 | 239 | 238 | 238 |
| Store, MiB | 122 | 168 | 152 | 206 | 182 | 180 |
| Log, MiB | 11,201 | 16,769 | 18,561 | 15,041 | 23,041 | 23,809 |

All 54.2 million exchanges were acknowledged, 29,140/s within the 30 minutes, with no violation in 132 million checked
records. Retention ended 607 follows, and kept 16,082 of 136,199 streams out of the comparison of sums. Delivery took 231 ms
at p50 and 190 s at p99.

Between rebuilds a log stayed at 7.5 to 9 GB. During each rebuild, which took 4 to 9 minutes, the peers' logs grew at the write
rate. In minute 25 one disk was full, and nothing committed for 162 of the next 200 s. When the rebuild ended, that log fell
from 23.8 to 6 GB within 10 s, and the backlog drained at 60,000/s.

The cause is inferred from that timing and from the code. A snapshot export pins the log at its current start, and so does each
follower that waits for one. A rebuild's transfers overlap, so each new pin takes over the start that the previous one held, and
the start cannot move until the last transfer ends. Restarts of that node did not help, presumably because the next export began before the cleaner's first run.

Not built: an export could pin only its partition's oldest untrimmed record, and a waiting follower needs no pin until its
export begins. Growth would then be bounded by one partition's transfer. Why a rebuild of about 4 GB takes minutes under
these faults was not examined.

## Each disk in turn

`disk-faults.json --rate 5000` wipes every node, then rolls back every node, then flips bits on every node. Each step waits until the
cluster is healthy. All nodes and the load shared one machine of 8 cores.

| Commit | Nodes | Faults | Result |
|---|---|---|---|
| 7950af8 | 3, and 5 | 9, and 15 | Passed, but only 4 quarantines in each. A rollback's 3 s included the copy, so most restored the current state. They now start after the copy. |
| 809b1d5 | 3 | 9 | Passed: all 3,799,380 records of 1,899,690 exchanges were read again |
| 809b1d5 | 5 | 15 | **Failed** at the last fault. The 10 wipes and rollbacks before it were all repaired. |

In the failed run, the fourth node restarted with flipped bits, and the cluster reported healthy. Within 2 s of the fifth node's
kill it quarantined its data, probably because it read a damaged file on taking over. The fifth did the same at its start. 19
partitions had then lost two of three replicas and stayed without a leader, so the final read could not run.

Two damaged disks are outside P1, but nothing tells an operator that the first is damaged. The run was not repeated. Not built: a
check of the store's checksums before a node reports healthy, and a repair of one partition instead of the whole node.
