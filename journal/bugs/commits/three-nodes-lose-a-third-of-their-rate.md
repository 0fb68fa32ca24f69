# Three nodes carry a third less than in release 0.2.0

Alternating benchmark runs of da2b78bd and c0ce3aa5 found this.

**How it showed.** With results of 100 bytes, three nodes carried at most 212,000 to 246,000 exchanges/s instead of 316,000 to 354,000. One loop was full while its neighbor was half idle.

**Causes and fixes.** [The decision](../../decisions/highest-rate.md) has the measurements.

| Cause | Fix | Test |
|---|---|---|
| A hash divided nine partitions unevenly among three loops. | The lowest ids are divided by their rank. | `PlacementTest.eachLoopOfThreeNodesLeadsOnePartition` |
| Nine partitions had consecutive turns for their checkpoints. | Their turns are spread over the interval. | `CheckpointScheduleTest` |
| A pause of one node merged the threads of the others. | A merge needs a second of low load. | `ThreadCountPolicyTest.busyLoopsStaySeparateWhileAnotherNodeStalls` |
| The choice of a client's loop ignored the peers' sessions. | All connections count. | `LoopSchedulerTest.acceptedConnectionAvoidsTheLoopThatHasDialed` |

**Cost.** A node whose load has fallen merges its threads after 1 to 2 s instead of 0.25 s, and after repeated overloads of a shared thread after up to 16 s instead of 4. No format changes.
