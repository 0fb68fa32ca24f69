# Checks of release 0.2.0

All runs shared one machine of 32 cores. That was a mistake: its load average reached 260, so a missed time limit cannot be told from a shortage of CPU.
The verdicts are model-labelled. No run below showed a lost, duplicated or misordered record.

| Check | Commit | Result |
|---|---|---|
| Seeds 9,000,001 to 9,030,000 | 854c2c33 | Passed |
| Seeds 9,100,001 to 9,180,000 | 7df5614a | One failed through [a wrong check](../bugs/testing/simulator-misses-recovery-between-leaders.md). In 9174276 a follow of a deleted stream got a false `HISTORY_CHANGED`, which is open and not traced. |
| The soak | dbcaba0f | [Failed](../bugs/testing/benchmark-fails-in-outage.md) with 16,052 unfinished exchanges |
| The soak, after that change | ceb1618b | Passed: 31,970 exchanges a second for 30 minutes, with 123 faults. A node used at most 9,737 MiB of disk, and 8,709 MiB in the last 5 minutes. |
| 48 nodes that lose each zone in turn | 8d72f59b | Passed, with 186,246 exchanges |
| The audit, seed 7101 on 3 nodes | b4d3e31a | Passed |
| The audit, seed 7102 on 5 nodes | b4d3e31a | One `availability` violation. The backlog of a kill of all nodes was still draining 5.1 s into the next fault. |
| Both audits again, at a load of 130 to 260 | 0358562a | Two `availability` violations each, not traced |
| A record of all clients under faults, checked by an independent tester (a model) | a2322a78 | No violation in 41,195 commit calls and 43 faults. The load was light, and it covered about half of the promises. With one of five nodes cut off and all disks stalling, one commit waited 10.2 s; eight repeats stayed below 3.6 s. |
| `bin/test` on 2 cores without root | 0358562a | Passed in 20 minutes. An earlier run had failed without a locale, and without a network interface, where Netty prints a warning. |

## Fault cases that failed under that load

| Case | Failure |
|---|---|
| `snapshot_fills_disk.py`, 1 run of 3 | After 60 s the returning node had installed 24 of 48 snapshots, abandoned 5, and used 952 of 1,024 MiB. Whether it would have recovered is unknown. It is marked open. |
| `store_damage_fills_disk.py`, 1 of 3 | Partitions had no leader 45 s after the damage. No disk filled, and the cluster recovered. |
| `slow_node_link.py`, `link_drops_large_packets.py`, `stalled_follows_starve_commits.py`, 1 of 1 each | Commits waited up to 12.6, 2.4 and 4.2 s |
| `clients_wait_on_dead_zone.py`, 1 of 3 | A client had no gateway for 11.3 s |
| `balancer_strands_follows.py`, 2 of 3 | No follow was stranded, but a delivery took 28 and 18 s. The third run did not stage. |

At aacc9b7e and a load of about 50, the two disk cases and `balancer_strands_follows.py` ran once more, and passed.
