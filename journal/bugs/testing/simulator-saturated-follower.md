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
