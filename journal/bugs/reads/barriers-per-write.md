# Each write visited every waiting read

## Finding

An independent tester (a model) found it (OV2). One stream got 10,000 exchanges a second, 20,000 callers called `stat` on it once a second, and one node
paused for 2 s. The stream then committed 0 to 440 a second until the run ended, and commits to other streams took up to 23 s.

## Cause

Each resolved write walked all barriers of its stream twice, and copied them into a new list. After a pause, both pending writes and waiting reads are many,
and their product blocked the loop. The node missed its heartbeats, and the next leader got the same load.

## Fix

`BarrierQueue` keeps a stream's barriers in the order in which they pass. A barrier counts only the writes that no earlier barrier waits for, so a resolved
write changes one count, and barriers are released from the front. A barrier that expires gives its count to the next one.

Waiting for the first pending timestamp to exceed the leader's clock would need no counts. It was rejected, because a write that moves to a later commit
timestamp may already be acknowledged, and the read would miss it.

## Test

The fault script, `testing/faults/overload/hot_stream_stat_hang.py`, showed the bug in only some runs. `StreamBarriersTest` therefore measures allocation: with 20,000 waiting reads,
a resolved write allocated 253,106 bytes before the fix, and the test allows 5,000. Its second test compares 20,000 random steps with a model, and passes on the old code too.
After the fix, the script carried 10,098 exchanges and 20,000 `stat` calls a second (one run).

## Cost

A waiting read has a tree entry of about 40 bytes instead of a list slot.
