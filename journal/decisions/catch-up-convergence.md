# Follows that never caught up

## Problem

On 48 machines at 150,000/s, some follows lagged by up to 24 s with no fault ([separate-machines.md](../measurements/separate-machines.md)). The
first reading was that they recovered after a minute. The load machines' counts of checked records showed otherwise. One machine's rate fell
by 5,800 records/s and stayed there, which is the rate of the busiest stream. Its follow had fallen behind until retention ended it.
That alone explains the 4.4 million undelivered records, which had been blamed on the overload at the end of the run. One observer
also lagged by seconds, again and again.

The reproduction had 6 servers and 2 load machines of 4 cores at 18,000/s, with `packets-per-second` 500 for the holds of 48 nodes.
Observers paused their sockets, and a build with temporary counters printed every fetch's size, time and fate.

| Cause | Evidence |
|---|---|
| A fetched result was dropped if the connection had 2 MiB unsent, and fetches themselves put it there | 20 to 50% of the fetches delivered nothing |
| For the same reason live records were dropped, so catching up made other follows fall behind | Up to 8,000 dropped records a second, long after a pause of 1 s |
| After its fetch a follow lacked the records of that round trip, and waited behind 40,000 others for them | The records per fetch rose from 2 to 19 in 45 s |
| The throttle ran one job per loop, half of the time, whatever it was for | About 2,000 records/s per loop, the same as the live rate. A fetch took up to 650 ms. |
| One fetch read its records one after another | 275 ms for 1,000 scattered records |

## Changes

1. Fetches start only below 2 MiB of unsent output, as before, but records are accepted up to 8 MiB.
2. A follow's next fetch is *urgent* if the last one reached the tail that was known at its start, or if the stream gained more than a
   sixteenth of what was fetched. It goes first, and the leader does not throttle it. While others wait it gets half of the bytes.
3. A fetch of over 128 records is read in parallel parts, unless it is throttled.
4. The throttle has no pause, and allows more jobs the more time the loop has spare.

They were measured only together. `CatchUpTest` has a case for each of 1 to 3, which fails without the changes.

The case for 2 later failed when [commits became faster](one-round.md). The busy stream's start position had waited for a pending write, so its first
fetch queued behind about half of the 8,000 other follows, and its lag reached 60 records instead of 26. A first fetch is now urgent too, if the stream
grew while its start position was resolved.

| Each cell is one run | Before | After |
|---|---|---|
| One stream of 5,900 records/s, after a pause of 12 s: records/s, and time to catch up | 5,000 to 13,000; 18 s | 16,000 to 17,000; 7 s |
| 40,000 follows at 36,000 records/s, after a pause of 1 s | Still behind at the end, 45 s later | Not visible in sums of 2 s (two runs) |
| The same after a pause of 6 s | Still behind 24 s later | Caught up in 23 s. In another run it stayed behind. |

The last observer was also behind before its pause. In the second run its connection had a round trip of 94 ms and a delivery rate
of 9 MB/s at one sample, so the link between those two machines is the likely limit.

## The throttle's price

`stalled-followers` at 60,000/s on one machine, three alternating runs each. The host disturbed the first pair, so these are the other two.

| Throttle | The run ends, with 40,000 replays and a paused observer caught up, after | Other follows' p99 in the replay's first 10 s; before it |
|---|---|---|
| One job, half of the time (7ba0ea7) | 59 and 61 s | 32 to 38 ms; 31 ms |
| 8 to 1 jobs | 51 s | 37 to 47 ms; 31 ms |

The reads slowed the log's writes from 140 to about 500 µs. The urgent fetches are what makes a follow converge, so the others went back
to 3 to 1 jobs. [performance.md](../../docs/reference/performance.md) has the result.

## A fetch must reach the moving tail

A fetch was sized for the known backlog *r*, plus a quarter and 8 records. If the stream gains *g* records per round trip, the next backlog is *g* - 8 - *r*/4, which settles above zero for any *g* over 8. Such a follow
stayed two round trips behind, and went live only by luck after a larger lag. A follow now remembers the size that covers twice the last gain, and stays urgent across a wait for credit if that credit covers its backlog.
That a lag of seconds on 48 machines had this cause is not shown. One fetch still holds at most 2 MiB.

## Wrong guesses and limits

- The gateway balancer was suspected, because it moved 84 clients in that run. A move is one way to fall behind, but so is any
  leader change, and neither should last.
- The first regression test for change 2 passed without it: a backlog of one record needs no second fetch.
- Parallel parts read all of a fetch before the gateway sees that the follow's credit covers two records. Six of 66,000 seeds
  with a tiny credit and a slow disk then timed out. A fetch now asks for no more records than its credit covers.
- If live records alone fill a connection's link, no fetch starts.
- Retention by size gives each partition an equal share, so the busiest stream of that run was kept for only about 20 s.
- On 48 machines the lag fell from 24 s to 5 s, but is not gone ([separate-machines.md](../measurements/separate-machines.md)).
- With 3 to 1 jobs, one run of `stalled-followers` at 75,000/s ended with windows of 241 and 213 ms, where the old throttle once had 61 ms. The last
  window of the alternating runs above had 115 to 118 ms before and 29 or 322 ms after, and each high one had slow log writes. Whether the replay's reads
  or the host's throttle slow that disk was not separated.
  Three alternating pairs at 75,000/s did not settle it. The host withheld up to 8 cores, and five of the six runs ended with a p99 of 6 to 10 s
  and slow writes: two of `7ba0ea7` and all three of `23f7e17`, where it began earlier in two. Faster replays may well exhaust a throttled disk sooner.
