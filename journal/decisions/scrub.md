# The scrub

## Problem

`disk-faults.json --rate 5000` wipes every node, then rolls back every node, then flips bits on every node. Each step waits until the
cluster is healthy. It passed on 3 nodes and failed on 5. The fourth node restarted with flipped bits, and the cluster reported
healthy. Within 2 s of the fifth node's kill it quarantined its data, probably because it read a damaged table of its store on taking
over. The fifth did the same at its start. 19 partitions had then lost two of three replicas and stayed without a leader.

Two damaged disks are outside P1, but nothing told an operator that the first was damaged. So the test was right, and `healthy` was wrong.

## What healthy waits for

The options were compared by arithmetic; only the last was built.

| Option | Verdict |
|---|---|
| Verify before serving | A restart would grow with the history. |
| `healthy` waits for the store and the log | At 64 MiB/s a terabyte takes 4.5 hours, so a rolling restart of 48 such nodes would take nine days. |
| `healthy` waits for nothing, and a new field tells | Every script that waits for `healthy` keeps the defect. |
| `healthy` and `safe-to-stop` wait for the store; `verified` also for the log | Chosen |

The two kinds of damage differ in cost. A table that is damaged beyond its parity can take all of the node's replicas away. A damaged record costs that one
copy, and is lost only if the same record is damaged or missing on the other replicas too. And the store was 1 to 2% of the log's size in the soak.

## What happens on damage

**The log is repaired by record.** The first plan was to quarantine on any damage. That is the failure of
[retention.md](retention.md) again: two replicas with one flipped bit each would lose a majority that has every record. The scrub reads the log in
order, which needs no index, and only a damaged range costs a walk of the index. Scrubbing by index would be one random read per record.

**The store is repaired at once;** see [store-damage.md](store-damage.md). At first a node quarantined its data once it was safe to stop. Two damaged
nodes of one replica set then waited for each other, and a start that met the damage did not wait at all.

Four things would have let a pass end as `verified` with damage left:

- Reads come from the write buffer and the chunk cache, where a record is still intact. The search reads the disk. Likewise each table is
  opened with a cache of its own and direct I/O, not through the store.
- Recent records are not in the stored index, and a restart that replays a damaged batch quarantined (now: [log-damage.md](log-damage.md)). So a repair begins with a checkpoint past the damage. On
  an idle log it first appends one byte, because recovery reads the seal before its starting position.
- The cleaner copies a damaged record as it is, under a valid checksum of the log. The scrub therefore checks the inner checksum of copies, and the
  cleaner reports such a copy, which may land beyond the end of the running pass.
- The manifest survives damage to one copy, but nothing rewrote that copy on an idle node.

Damage to a payload that was imported or moved while the search passed it waited for the next pass, until
[bugs/storage/verified-with-known-damage.md](../bugs/storage/verified-with-known-damage.md). The cleaner [no longer copies](../bugs/storage/cleaner-discards-unreadable-record.md) a damaged record.

## Measured

| Commit | Nodes | Faults | Result |
|---|---|---|---|
| 7950af8 | 3, and 5 | 9, and 15 | Passed, but only 4 quarantines in each. A rollback's 3 s included the copy, so most restored the current state. They now start after the copy. |
| 809b1d5 | 3 | 9 | Passed: all 3,799,380 records of 1,899,690 exchanges were read again |
| 809b1d5 | 5 | 15 | **Failed** at the last fault, as above |
| bce5131, with the scrub | 3, and 5 | 9, and 15 | No violation; 6 and 10 quarantines. The second read was stopped after 90 s, at 2.5 and 2.4 million records. |
| bdb6294, in tmpfs, on 10 cores with a load average near 100 | 3 | 9 | Passed: all records were read again |
| The same | 5 | 14 of 15 | **Failed**: repairs took about twice as long, and the load ended before the last fault. No violation; all records were read again. |
| 23f7e17, in tmpfs, on the same cores with less other load | 3, and 5 | 9, and 15 | Passed: 6 and 10 quarantines, and all 3,799,380 records were read again. Delivery p99 was 0.35 and 6.3 s; the latter was not traced. |

All but one of these rounds of bit flips ended in a quarantine, presumably because one of a node's 8 flips hit the store or the replayed part of the log. `ScrubClusterTest` and
`ScrubTest` cover the repair of records.

`TableVerifierTest` flips one bit at a time, every 499 bytes of a table and every 7 of its end. That was to check whether RocksDB's verification covers the
partitions of the filter and the footer; each flip was found.

The simulator used to allow no lost disk after a bit flip. It now allows one as soon as a pass that began after the flip is complete. Its first run failed 20 of
302 seeds, because each pass incremented a counter, and an idle cluster must increment none. Counters are for recoveries, so that one went.
Longer sweeps found two real defects. A repair's update of the index was not flushed, so a kill could undo it after the status said `verified` (seed 81323).
And the delay between rounds doubled even after progress (seed 49824).

## Cost

`peak` at 50,000/s for 20 s, alternately, with no pass running and with `--scrub-interval 1s`, which made the three nodes read 190 MB/s:

| | Delivery p99, ms | Exchanges per CPU-s |
|---|---|---|
| No pass | 30.7, 31.6, 30.6 | 12,412; 11,349; 12,712 |
| Continuous passes | 31.7, 30.5, 30.6 | 11,700; 12,625; 12,157 |

The difference is below the noise. In `failover`, where the killed node scrubs after its restart, one run had a worst delivery of 2.0 s after the pause and a p99
above 600 ms in the next two windows. One with `--scrub-rate 1MiB` had 1.6 s, and then 95 and 32 ms. That proves little, but the scrub then worked up to half of
the time however slow the disk was. It now works an eighth, which was not measured apart; [failover.md](failover.md) has the later runs.
