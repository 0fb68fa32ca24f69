# A power loss of 48 machines under the main job

## Questions

A local kill leaves the page cache intact, and one machine cannot carry the main job on 48 nodes. So only separate machines can answer these:

1. Does every acknowledged record of the main job survive when all servers lose their unsynced writes at once?
2. How long until the cluster serves again, and does it drain the backlog at the full rate?
3. Has the time of an exchange changed since the speed work, with the ledgers and the later fixes?

## Method

One run of 4bbd198a had 48 servers and 12 load machines of 4 cores each, in three zones, without TLS or retention. The build had the throwaway patch that [traces exchanges](where-time-goes.md#release-031), which also answers the third question.

`peak` offered 150,000 exchanges a second for 135 s, apart from 5 s at the start. After 103 s, every server was killed and lost its unsynced writes. The files in `/dev/shm` were deleted, as in a reboot, and the nodes started again about 1 s later. The kernels kept running, and writes with `O_DIRECT` were neither lost nor torn, so a real power loss is harsher.

## Result

**All 19,755,036 exchanges were acknowledged, and no check failed.** The second read covered all 39,510,072 records of the 300,000 streams, and left out no bucket. No node exited or needed an operator.

| After the restart | Event |
|---|---|
| 2 to 5 s | The nodes serve. |
| 7 s | The first commits are acknowledged. |
| About 20 s | The rate passes the offered one. |
| About 40 s | The backlog has drained, at up to 238,000/s while the load lasted. |

| Window's start, s | 95 | 100 | 105 | 110 | 115 | 120 | 125 | 130 |
|---|---|---|---|---|---|---|---|---|
| Thousands acknowledged per second | 150 | 79 | 0 | 27 | 82 | 102 | 218 | 238 |

The worst delivery took 35 s. The clients reconnected 331 times, and resent 367,188 commits.

For about 14 s after the first commit, the cluster carried less than it was offered. We did not measure why. The processes had cold code, and the clients opened 1.7 million follows again for their 380,000. The load ended 10 s before the backlog did, so this run does not show a drain under the full load to its end.
