# Fault cases on an overloaded machine

The 213 fixed cases of the sections `clients` and `operator` ran on a4f88f39, and those of `crashes`, `disks` and `stalls` on 55327af2. They shared 18 cores with other work, at a load average of 30 to 190.
203 passed. Each of the other ten then passed once more on one of those commits, eight of them on cores without other load. No verdict was changed, and none of the ten lost or reordered a record.

| Case | First result | Change |
|---|---|---|
| `cancelled_keyless_retry_loses_position` | The order was right, but the client never dropped the transaction | That now counts as not staged, which still fails a run |
| `trust_disk_reports_restart`, `snapshot_outvotes_intact_replica`, `cleaner_blocks_repair` | The preferred leader did not lead within 30 or 90 s | The staging waits for 200 s. The likely cause is the backoff of a node that has waited for processors; I did not confirm it. |
| `mtu_link_flaps`, `overload_stops_commits partitions` | The cluster was slow or unhealthy before the fault | None |
| `balancer_strands_follows` | Dashboards moved 45 times, and a delivery took 30 s | None. On quiet cores none moved, and the longest delivery took 61 ms. |
| `slow_node_link --steady`, `heartbeats_behind_large_record`, `overload_stops_commits wide` | Commits were slow or timed out | None |

So a full run needs cores of its own. The last two rows were not traced: the lack of processors is inferred from the second runs.
