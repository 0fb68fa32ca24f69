# On slow links, a large record caused failovers until its commit timed out

An independent tester (a model) limited each of three nodes to 10 Mbit/s. One exchange with a record of 4 MiB, which needs about 14 s, timed out after 70 s. Heartbeats timed out
over 50 times, and clients were sent away. Release 8fe76806 failed that commit too. At 100 Mbit/s no heartbeat timed out.

## Cause

A heartbeat overtakes the other lanes, but not the 512 KiB that its connection holds, nor the kernel's 256 KiB. A leader that sends to two followers at 5 Mbit/s each needs 1.2 s for those.

## Fix

`OutputLimit` allows an eighth of what the link writes in half a second, from 64 to 512 KiB, and the kernel holds half as much. From 8 MiB/s on, the limits are as before.

| Unsent KiB in the process and the kernel | Seconds for three such commits, with a timeout of 60 |
|---|---|
| 512 and 256 | Timeout |
| 64 and 256 | 58, timeout |
| 64 and 64 | 22, 32, 21 |
| 32 and 16 | 22, 19, 17 |
| By the rate (chosen) | 25, 17, 17; 29, 18, 22; 25, 13, 27 |

Small fixed limits were rejected, because a busy loop refills a socket only once per iteration, which could cap a fast link.

## Tests

`SocketSessionTest.fewBytesPrecedeAControlFrameOnASlowLink` finds 128 KiB ahead of a `PONG`, and 896 KiB without the fix. `OutputLimitTest` covers the rule.
The fault case is `testing/faults/history/heartbeats_behind_large_record.py`.

## Cost

Three nodes on 12 cores carried 80,000 exchanges a second over loopback in each of twelve alternating runs, with no violation. It was not measured on separate machines.

| | Exchanges per CPU second, in thousands | p99 of delivery in ms |
|---|---|---|
| Before | 14.9, 16.6, 16.4; 15.3, 16.8, 15.3 | 27, 77, 169; 29, 25, 30 |
| After | 16.3, 17.2, 16.9; 14.2, 15.7, 16.0 | 26, 99, 598; 29, 27, 26 |

In the first series the p99 rose from each run to the next, so a second one ran on a fresh machine in the opposite order.

## What remains

A frame of 64 KiB cannot be overtaken either. One run at 10 Mbit/s still had 21 heartbeat timeouts; at 20 Mbit/s with 15 MiB it had 2. Small commits wait behind the large
transaction on its lane, for up to 16 s in those runs.
