# Disk use during a rebuild

## Problem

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

## Causes

A wipe of one of 5 nodes on one machine reproduced both halves: the logs grew at the write rate, and the rebuild was slow.

**The pins were chained.** A snapshot export pinned the log at its current start, and so did each follower that waited for
one. A rebuild's transfers overlap, so each new pin took over the start that the previous one held. The cleaner also stopped
its survey at the lowest pin, so it moved nothing either. A follower's pin gave way on a nearly full disk, but an export's never did.

**An export read at a queue depth of 1.** It goes in stream order, so its records are scattered over the log and each is one
direct read. One partition of about 60 MB took 20 to 25 s. A transfer does not survive a change of leader or a restart of the
receiver, and the first soak had partitions of twice that size and a fault every 20 s. That many transfers were lost and
repeated there is an inference; that run's counters were not examined.

## Options for the pins

| Option | Verdict |
|---|---|
| An export pins its partition's oldest untrimmed record | The first proposal. It costs a walk of the index before each export. Worse, one long-lived stream in each partition chains the pins again, because the cleaner could not move a pinned record. |
| No pin: look a released record up again, and skip it if it was trimmed | The snapshot would no longer be the state at its index, until the follower has applied the later trim. A last-resort recovery from that replica would have holes. |
| The cleaner ignores readers, and only the release waits for them (chosen) | No walk, and long-lived records move as usual. |

The cleaner now advances an *unreferenced position*, below which the flushed store refers to nothing. An export pins that
position as it was when its view was opened, so later exports pin later positions. `LogReleaser` frees the log up to the lowest
pin, and polls without another survey. A follower that waits for an export pins nothing; once the export opens, it pins the first
entry after the snapshot. Growth is thus what the node writes during one partition's transfer.

That is still unbounded if one transfer is slow enough, so readers have a budget.

| Budget | Verdict |
|---|---|
| Until the disk is nearly full | Too late: the node refuses writes at that same moment. |
| A multiple of the retained size | One hot partition could then never be copied, however large the disk is. |
| As many bytes as remain free above the reserve (chosen) | Readers get half of the headroom, and writes go on. |

Beyond the budget the log is released anyway. The export's next read finds its record gone, which it must not mistake for
damage, and the transfer starts again. The price is that a rebuild may repeat for as long as the load lasts, on a disk that is too small for one
partition's transfer. It logs a warning each time and counts `replication.snapshot_log_released`.

An import's pin cannot be overridden, because it protects records that the index does not list yet. It had no limit at all: if
the sender died and the group had no leader, the receiver's log could never be freed again. This was found by reading. An import is now
abandoned after 10 s without its leader, or after 10 s of waiting for space, which may be garbage behind its own pin.

`RebuildDiskUseTest` has a scenario for each of the three, and all fail on 7ba0ea7. In the first, a peer's log is 7.5 MB before the
rebuild and at most 9.7 MB during it; on 7ba0ea7 it went from 7.9 to 37.4 MB.

## Speed

One job now lays out a chunk from the index, and up to 16 chunks per transfer are filled from the log in parallel. The
receiver imports all its queued chunks in one job, because its single maintenance worker also runs checkpoints and the cleaner.
The two changes were measured only together.

Five nodes of 3 cores on one disk, `soak.json` at 32,000/s, 2 GiB of retention, one node wiped at 95 s. One run each:

| | 7ba0ea7 | d94d7a9 |
|---|---|---|
| One partition's transfer | 20 to 25 s | 6 to 9 s |
| From the wipe until healthy | Over 76 s: about 21 of 29 partitions when the run ended | 36 s |
| The largest peer, at the wipe and at its peak | 4,323 and 7,567 MiB, still growing | 4,264 and 5,167 MiB |
| Disk reads | 150 to 210 MB/s | 350 to 410 MB/s |

The shared disk is now the limit: it is 100% busy, and reads about 7 bytes for each byte that is exported, because a record of
1 KB or a receipt of 100 bytes costs a block or two. Sorting the reads was considered and not built: a window of 4 MB holds 7% of
a partition's records, so few of them are neighbours. An export in log order would merge the records of an entry, but needs another snapshot format.

The first attempt to reproduce the problem wiped the node at 65 s. No log had been released by then, so the node was rebuilt from
entries, in 39 s, with no snapshot.

## The soak as one command

`bin/soak` replaces the script of the first run. That run skipped 8 of its 12 disk faults, because the cluster was not healthy at
their time. A disk fault now waits for a healthy moment while later faults pass it. The kinds are drawn as permutations, so each
occurs in every 13 faults, and the faults are applied strictly one after another: a slow copy for a rollback used to overlap the next fault.

Three runs of 3 to 4 minutes passed, with seeds 1 to 3. The full run was made once, at bdb6294, on 22 cores and one disk:

```
bin/soak --server-cpus 0-14 --client-cpus 15-21
```

All 57.8 million exchanges were acknowledged, 32,005/s within the 30 minutes, with no violation in 141.5 million checked records.
It applied 124 faults: 31 kills, 22 stops, 32 pauses, 22 cuts, 6 wipes, 6 rollbacks and 5 bit flips. 27 of them hit several nodes.

| In minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Acknowledged per second | 32,013 | 29,665 | 34,344 | 29,703 | 34,315 | 31,990 |
| Memory of the largest node, MiB | 2,064 | 2,351 | 2,432 | 2,266 | 2,334 | 2,235 |
| Descriptors, the most on a node | 167 | 189 | 187 | 172 | 185 | 182 |
| Disk of the largest node, MiB | 5,999 | 6,496 | 6,965 | 6,575 | 7,404 | 7,994 |
| Disk of the cluster, mean, MiB | 19,176 | 21,872 | 23,318 | 21,930 | 23,050 | 23,560 |
| Disk of the cluster, highest, MiB | 28,769 | 29,022 | 28,572 | 27,094 | 26,924 | 28,806 |

The cluster's figures were sampled every 5 s, and include the copy for a rollback.

- **Disk use has no trend in total, but a node's peaks reach 3 GB above its usual 4.5 to 5 GB.** The two highest came last. The
  highest was on a node that was stopped, killed and cut off within 31 s, during the longest rebuild; what held its log was not examined. In the last
  minute every node was at 4.4 to 5.0 GiB. The first soak had three times the retention, so the two do not compare directly.
- **A rebuild took 41 to 170 s**, from the fault until the old member had left the metadata, with a median of about 90 s. Without other faults
  it takes 36 s. A transfer still starts again when its leader changes or either node restarts; resuming one was not built.
- **The cluster was healthy in only 10% of the samples**, so it was almost always rebuilding or catching up. A fault on a second
  node then stops the partitions that the two share. Delivery took 1.2 s at p50, 51 s at p99 and 143 s at most. Nothing committed for at most 11 s at a time.
- **Not checked:** retention kept 15,949 of 136,199 streams out of the comparison of sums, and the second read covered 51,222 streams. The last
  rollback was still being repaired when the run ended. A node's counters end with its process, so the run does not show whether the readers' budget was ever reached.

The same command at `23f7e17`, beside a build and test run on the other CPUs, passed too: 32,005/s, the same 124 faults, and no violation. Delivery took
0.1 s at p50 and 28 s at p99. The highest disk use of any node in each 5 minutes was 6,128, 6,525, 6,447, 6,709, 7,223 and 7,419 MiB. So the peaks rose in
both runs. They had the same seed, which leaves open whether the late faults or a slow growth are the cause.
