# A replica's catch-up waited behind all queued fetches

The simulator found it in seeds 6000459, 6031514 and 6080227 at 8d72f59b. It was not shown on real processes.

## Symptom

While follows replayed from the leader's disk, a follower fell further behind for 90 s. In seed 6000459 it reached index 720, and its leader 10,571.

## Cause

`LargeReadQueue` starts reads in order of arrival. `DiskFetchQueue` put up to 32 jobs there, limited only by `client-buffers`, while a catch-up submits a few reads and waits for them.
Each large catch-up read thus waited for the whole queue: on average 4.2, 1.3 and 1.7 s in the three seeds. Reloads, which commits wait for, and the cleaner use the same queue.

By default `client-buffers` is at most the budget of large reads, so the queue is short. It can be set to 8 times that budget, and the simulator's tiny settings make it 64 times.

The first guesses were wrong: a client that spins on a duplicate key, a pinned log, and a halted replica.

## Fix

`DiskFetchQueue` starts no further job while its large ones fill the budget of large reads.

With the fix switched on after the faults, so that each seed replays up to there, 6031514 and 6080227 pass. In 6000459 the mean wait falls to 0.2 s and the follower keeps the leader's pace, but it stays about 1,000 entries behind.
There a single fetch of 35 KB exceeds the whole budget of 21 KB, and a disk job takes about 13 ms. That seed also needed [a change of the simulator](../testing/simulator-saturated-follower.md).

## Rejected options

- One fetch job may wait in the queue, beside those that run. The follower of 6000459 reached index 6,309, against 9,399 with the fix.
- Strict priority for replicas was not tried. A long reload would stop all large fetches, and it would change nodes with default settings.

## Test

`LargeReadFairnessTest` has production limits and the largest `client-buffers`. During 10 catch-up reads, 40 fetches ran without the fix and 8 with it. On other seeds that count ranged from 8 to 25 with the fix, because it included the time in which the follower asked for nothing. `DiskFetchQueueTest` has replaced it, and counts the fetches that precede one read.

## Cost

With default settings the older limit is always reached first, so nothing changes. With larger `client-buffers`, small fetches now wait while large ones fill their budget, as they do by default. That was not timed.
