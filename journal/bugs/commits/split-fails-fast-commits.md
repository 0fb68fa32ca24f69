# A healthy split failed the commits of fail-fast clients

The tester of splits (SP5) found it, in 28 of 36 splits. Up to 19 commits got `UNAVAILABLE` during a pause of 0.1 to 0.2 s.

## Cause

A node routes to both children once one has a leader. The other had no time at which it had lost its route, and the default was the node's start, so it counted as an outage at once.

## Fix

A child without a leader counts as having lost its route when it enters the map.

## Tests

`SplitOutageTest`; `splits/split_fails_fast_commits.py`.

## Cost

None.
