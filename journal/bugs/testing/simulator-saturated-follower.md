# The simulator expected a saturated follower to catch up

The simulator showed it in seed 6023804 at 8d72f59b.

## Symptom

A learner stayed 250 to 1,200 entries behind its leader for 90 s, while both advanced by about 110 entries a second.

## Cause

Some faults wait for full replication while the workload still runs. This seed had syncs of 6.4 ms, and 8 KiB each for unstored state and for unapplied operations, shared by six partitions.
Its followers waited for a checkpoint about 30 times a second, and applied no faster than the workload wrote. The follower that had had no fault was also 238 entries behind in applying.
The documentation sets no time limit for a catch-up under load.

## Correction

`SaturationDetector` ends the main workload once a follower has lagged for 45 s without a break, and has received over half as many entries as its leader appended in that time.
The wait keeps its timeout of 90 s. The seed's replicas then caught up within 7 s, and its history passed.

This allows more than before: a follower that nearly keeps pace no longer has to close its gap under load. A stuck or starved one still fails the seed.
With this change alone, all three seeds of [the catch-up behind fetches](../storage/catch-up-behind-fetches.md) still failed.

## Rejected options

- Ending the workload before every such wait would hide a starved follower.
- Higher simulated limits would change most seeds, and reach the paths that wait for memory less often.

## Test

`SaturationDetectorTest` has a follower with a constant lag, a stuck one, a starved one and one that catches up in between.

## Review

An independent tester (a model) found that the detector took every follower that is not "caught up" for a lagging one. That flag is also false while a follower lacks proof,
so a follower that had every entry but was never accepted under load would have ended the workload and passed. The follower must now also lack an entry that its leader had a second earlier.
`followerThatIsNotCaughtUpWithoutLagIsNotSaturated` fails without that condition. Seed 6023804 still passes with it at 8d72f59b.

## Checkpoints that waited for each other

Seed 9002875 at a4f88f39 had the same limits, and a cache of one stream. Both followers of two partitions stayed 200 to 400 entries behind in applying, so the status was correctly never healthy.
A relaxed detector was reverted as weaker. The detector, the limits and the wait are unchanged, and the server got faster instead.

Applying waits for a checkpoint when the unstored changes exceed their limit. A loop wrote one checkpoint at a time, and each waited for a sync of the log and then for a job of the store worker.
With N replicas on a loop, each thus got its memory back once in N syncs. The checkpoints of different groups now wait for the same sync, and share one store job. Those of one group still never overlap,
and a round still checkpoints its groups in turn, so the steady load of the store is as smooth as before.

Any change of timing gives a seed another course. So each option was switched on at the tenth simulated second of that seed, in a build of a4f88f39.

| Option | Replicas over 40 entries behind at 25 s | All within the 256 entries of a healthy status |
|---|---|---|
| None | 6 | Never in 90 s |
| Overlapping waits for the sync | 5 | Not until 25 s, where the run ended. The store worker was the next limit. |
| Those, and one store job for all (chosen) | 4 | At 19 s |
| Those, and reading the next entries during a wait | 4 | At 21 s. Not kept: it doubles a replica's memory for reloaded entries. |
| All three, and loading the next streams during a wait | 3 | At 22 s. Not kept. |

My first guess was that overlapping the waits would let the followers catch up completely. None of the options does: the busiest partition needs three disk round trips for about five entries, and the load is near that rate.
A load above a follower's rate still leaves it at its backlog limit, and the status then says that it is catching up.

`CheckpointBatchTest` has 12 partitions on one loop, and syncs and jobs of 10 ms. The follower's highest backlog is 29 entries. It was 137, and still growing.

The kind of timeout remains. With quotas forced on, seed 1349 at 28b6f95d had syncs and reads of 12.8 ms, and a follower that read its unapplied entries back from the log, one or two at a time, 43 times a second.
It applied 44% of its leader's entries. One read was always running, so reading ahead would not help, and the size of a read is that seed's memory budget. It is a known issue.
`SaturatedFollowerTest` stages it, and asserts the lag so that a fix fails it: 314 entries after 1,000 commits and 708 after 2,000, with 517 reloads. With the default budgets the lag stays under 50.

## Reloads that keep no payload

The budget of a reload counted whole entries, although a replica keeps only their operations. With records of 3,000 bytes, a read of 16 KiB thus brought five entries, and filled a few percent of that memory.
The worker now reads one entry at a time and keeps only its operations, until they fill the same budget or it has read eight times as much. The parsing has left the loop too.

In `SaturatedFollowerTest`, which now asserts the catch-up, the lag after 1,500 commits fell from 511 entries to 19, and the reloads from 330 to 117.
The simulator charges its delay for each job, and a real disk also for each byte, so the gain on real processes is smaller and was not measured. A follower whose disk cannot read as fast as the leader writes still stays behind.
