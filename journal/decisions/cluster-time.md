# Cluster time that never decreases

## Problem

In 0.1.0 cluster time was the median of up to five wall clocks, and followed them at once in both directions. Real processes
with shifted clocks showed four faults:

| Fault | Effect in 0.1.0 |
|---|---|
| One of two clocks is three days behind at a start, or all machines resume from a suspend | Up to 300 of 300 fresh records deleted, and their keyed retries duplicated |
| A stopped node's wrong sample stays in the median | 300 of 300 records deleted, with one wrong clock at a time |
| Two of three clocks are a day ahead for 65 s | The retry horizon is in the future: 0 of 300 commits, also after a restart |
| One record gets a timestamp ten years ahead | 97 of its reader's 100 commits fail |

Expiry no longer depends on cluster time ([age-marks.md](age-marks.md)). Commits still do, because a horizon or a timestamp that is
ahead of it blocks them. So it must never go back. [docs/internals/time.md](../../docs/internals/time.md) has the rules.

## Options

A model with clients of 0.1.0 ran 608 schedules of wrong clocks, restarts and suspends. Each of these failed in it:

| Option | Violation |
|---|---|
| Step back once the clocks are corrected, or start from the wall clock | Commits stall below the horizon |
| The median of whichever clocks answer, or three clocks of five | A minority moves the time |
| Follow a majority at once, or without a limit at a start | A brief error stays in the timestamps |
| No adoption between nodes | Leaders refuse each other's timestamps |
| Let `seen_timestamp` lead by a minute | A client moves timestamps ahead |

## Decisions in the implementation

- **A `TIME` frame instead of a field in each frame.** A link sends one before its other frames once the time has advanced by 50 ms,
  half of the permitted lead. That is at most 20 frames of 13 bytes a second, whatever the load.
- **A sample is a range,** from the probe's departure to the answer's arrival. 0.1.0 dropped slow answers, which would now keep a slow cluster from
  ever having a time.
- **Steps read the monotonic clock uncached.** With a loop's cached reading, a pause within an iteration would be added twice, and every node would adopt that.
- **No lock.** The first version used a `StampedLock`, which `ArchitectureTest` forbids on event loops. It is now a compare-and-set of an immutable value.
- **A start waits for nothing new.** Writes already needed probe answers from half of the members, and those carry the samples. From a kill of three nodes to the
  first commit took 2.5 to 3.7 s, against 2.7 to 4.8 s in 0.1.0 (four runs each, side by side on an overloaded machine).
- **Half of the members serve, but have not made the start step yet.** If serving ended the start, a cluster of two or four would never step.
  With this rule the model passes, except that timestamps are behind by the downtime until a majority is heard.
- **The start step repeats** at each member's first answer within 4 s. The first majority of three is two nodes, and one of them may have the wrong clock.
- **Large clusters have no named representatives.** The plan was to list 25 nodes in the metadata, which the controller would have to maintain and everyone would
  have to probe. But each node already probes 33 random nodes a second. It now scales the majority's rank by the sampled share of the reachable
  members. The model has at most five nodes, so `WallClockSamplesTest` checks this for one period with 1,000. 490 clocks that are ahead move nothing, nor do 450 of 600 reachable ones;
  700 do. The price is that a large wrong minority can prevent a correction.

## Result

The four faults no longer show with real processes, in ten runs with one and three nodes. They are scenarios in `ClockFaultTest`.
The only other wall clock that the server acts on is in the validity check of TLS certificates, which stays.

## Large clusters count every clock

The scaled rank was wrong in both directions of a close vote. In seed 9016870, 24 of 47 clocks were set back. Each tick's random sample showed a majority or not by chance,
so nodes started and stopped slowing down, and one node at full speed carried all others along. With the default period of 300 ticks, none would ever have slowed.

The estimate is deleted. The same 33 probes a second now go to the nodes that were sampled longest ago, so a round of 1,000 nodes takes 30 s. A sample lasts for two rounds, and at least 4 s,
and the rank is always a majority of all members. 501 of 1,000 clocks now move the time, and 500 never do. It costs no message. A stopped node's clock counts for up to 60 s
instead of 4 s at that size, which is a fifth of a period.

| Other option | Why not |
|---|---|
| Warn only once, or with hysteresis | It hides the warning, and the time still does not slow down |
| The controller decides, from clocks in the heartbeats | A new message, and the time would depend on an election |
| Random probes with a longer lifetime | Reaching all of 1,000 nodes by chance takes over seven rounds |

`ClockFaultTest.bareMajorityOfALargeClustersClocksHalvesTheSpeedOfClusterTime` loses 3 s in 6 s, and lost 2 ms before.

Probing in turn raised the idle packets of 64 simulated nodes from 101 to 107 per node in 0.9 s, which `ScalingCostTest` caught. Two nodes now always alternate, so each probe follows an unanswered message and carries a `PING`,
whose `PONG` left before the probe's answer. A `PONG` now waits up to 10 ms for a message to share its packet. That gives 95 packets at 64 nodes, and 91 instead of 94 at 16.
