# Large stats of hundreds of clients time out together

This bug is open. The tester of [another fix](../http/waiting-tokens-block-http-commits.md#a-regression) (a model) suspected it, and a developer (a model) staged it. On one gateway of 400 MB, 340 Python clients each asked again and again for 100 streams with 3 KB of metadata. 4 calls were answered, and 676 timed out. No node exited. Release 0.3.0 was not run.

## Cause

This is from reading and from one counter. A `stat` is admitted with 256 bytes for each stream, and grows as its states arrive. All grow together, so each reaches the gateway's hard limit unfinished, fails and is repeated. Each also asks for all its states at once. A leader refuses what its session cannot send, and the gateway repeats that.

## Failed attempt

Commit 81c5e902, which the next one reverts, has both changes. Each row is one run of 40 s of load on a busy machine.

| Change, cumulative | Answered | Timed out | Repeated requests to leaders |
|---|---|---|---|
| None | 4 | 676 | 4,557,203 |
| At the hard limit the newest requests fail, instead of the one that has just grown | 151 | 553 | 2,706,887 |
| The growing requests share one window of 4,096 streams, with at least 8 each | 588 | 264 | 1,896,845 |

It ended the livelock, but not the timeouts, and it would have changed every `stat` without a test by others before the release. A window in streams is still far above what a session holds if each state has 3 KB. The next attempt should keep the first change, and give each partition a window in bytes that requests take in order of arrival. One window for all partitions would let an unavailable one stop the others.

## Test

`overload/stats_of_many_clients_time_out.py` is expected to fail. Over HTTP, `http-max-clients` keeps the number of clients too small for this load to show it.
