# Client delivery: batches, blocked handlers and one budget

## Problem

One client delivers over 200,000 records a second to up to a million follows, at no more than 512
bytes per follow. A handler may block, and that must stall only its own follow, also on Java 17.

## Threads

| Option | Verdict |
|---|---|
| An executor task per record or per follow | A thread wake-up for nearly every record when traffic is spread over many follows. Not built. |
| A fixed pool, follows hashed to threads | One blocked handler stalls its neighbours. Not built. |
| One worker per batch, and more workers only when tasks wait | Chosen (`HandlerDispatcher`). |

The loop queues the follows that have something, and starts one worker per iteration if none is
running. While tasks wait, it looks every 2 ms. If workers finish tasks, it adds up to 4. If they do
not, it adds 1, 2, 4 and so on. Thread states would not tell the two apart: a thread in a socket read
is `RUNNABLE`.

The first version used only platform threads, on the guess that 5,000 would start in half a second.
It took 2,920 ms until 5,000 blocking handlers had all been entered, and everything queued behind them
waited. Two changes followed, measured together: the doubling workers are virtual threads on Java 24
and later, and completions of futures have their own queue, which is served first. The same test then
took 108 ms. Older JDKs keep the slow start for other follows.

## Credit

A follow's record window starts at 64 and doubles, up to 16,384, whenever its consumer has emptied the
queue by the time that credit is due. Credit is sent when half a window is free. The windows of all
follows together far exceed the budget; the connection's credit is what enforces it.

Blocked handlers could fill that budget. A check every 10 ms visits only the follows that hold records.
It drops a follow's records and closes its subscription after 1 s without progress, or, while half of
the budget is in use, after two checks at which its queue would take over 80 ms to drain. The follow
opens again, with a window that fits its measured speed, when its consumer next asks. Dropping at once
regardless of pressure would make a handler that takes 50 ms per record fetch its backlog again and
again.

The iterator and the snapshot read take from the same queue as handlers do, so they need no buffer of
their own. That is what lets a read open many streams ahead, whatever the size of their records.

## Measurements

One client process against the tests' single-threaded fake gateway in another process, over loopback;
JDK 25, ParallelGC, 2 KB records, a shared 32-core machine with a load average of 3 to 7. Ranges cover
six rounds, including the cold first ones. CPU is the whole client process.

| Load | Rate per second | CPU per item |
|---|---|---|
| Commits, one sender | 273,000 to 516,000 | 3.6 to 14 µs |
| Commits, 100,000 senders | 328,000 to 465,000 | 3.5 to 5.3 µs |
| Records, one follow | 484,000 to 860,000 | 1.3 to 3.6 µs |
| Records, 40,000 follows of 25 records, opening included | 281,000 to 442,000 | 1.6 to 3.0 µs |
| Records, a snapshot read of the same | 591,000 to 801,000 | |
| Records, one follow beside 5,000 blocked ones | 644,000 and 659,000 | |

A million follows in a `FollowSet` took 236 and 252 bytes of heap each, names and the set's map
included, and opened in 1.2 and 1.3 s; 40,000 opened in 43 and 71 ms. These are limits of the client
alone: the fake gateway does no replication.
