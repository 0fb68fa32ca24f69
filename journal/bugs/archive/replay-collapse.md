# Replays collapsed or starved on a slow store

The testers of users' reports (RP1, RP2) and of outside services (OU7) found it. At 100 ms, about 2,000 of 30,000 records arrived in 120 s from 100,000 reads. At 400 ms, a stream in 9 objects got none.

## Cause

A fetch's timer of 3 s started in the queue, its 8 objects were read in sequence, and a timeout discarded all that it had read.

## Fix

See [the decision](../../decisions/archive-fetches.md).

## Tests

`ArchiveReadTest`, `reports/archive_replay_collapses.py`, `outside/archived_follows_collapse.py` and `outside/slow_store_starves_follow.py`.

## Cost

Up to 256 threads and connections for each loop, in place of 32, and half as much memory again for late jobs.
