# Busy loops run on a cadence

Superseded by [cycle.md](cycle.md).

## Problem

An exchange passes through about 25 loop hops. A loop that sleeps in `epoll_wait` is woken by each
socket event and each task from another loop. On the development VM, a chain of 7 bare thread
wake-ups over pipes took 152 µs, and 560 µs when the machine was overloaded. The CPU budget for a
whole exchange is 17 µs.

## Options

| Option | Outcome |
|---|---|
| React to every event | Kept as `--loop-cadence-micros 0`, and for clients. |
| Spin | Not built. CPU per exchange is a target, and many nodes share a machine. |
| A fixed cadence | Not built. 25 hops of 500 µs would make an idle exchange take over 6 ms. |
| A cadence that grows with utilization, with bursts of 32 iterations | Chosen. It is 0 up to 5% utilization and full from 25%. |

During a pause the thread is parked outside `epoll_wait`, so neither a packet nor a task wakes it.
Netty's `ManualIoEventLoop` lets the loop own its phases and this pause. Netty's own task queue was
not used because it logs an exception and continues, and a node must stop.

## Numbers

Three session layers of two loops each, in one process, on loopback. One sends 100,000 messages of
2 KB a second to random loops of the others, which answer with 8 bytes. Each message starts as a task
from another thread. Three alternating runs of 2 s, on 32 cores with a load average near 20 from
other work, so the figures show only a trend.

| Cadence | Loop CPU per round trip, µs | Round trip p50, ms |
|---|---|---|
| 0 | 18.5, 19.6, 18.8 | 0.58, 0.61, 0.58 |
| 250 µs | 16.8, 15.9, 16.0 | 0.76, 0.67, 0.68 |
| **500 µs** | 14.1, 15.1, 14.5 | 0.85, 0.88, 0.95 |
| 1 ms | 11.8, 11.7, 10.4 | 1.06, 1.06, 1.24 |

Without traffic the loops used no measurable CPU. In a profile at 500 µs, 57% of the loops' time was
in system calls, with 22% in context switches alone. 1 ms is cheaper, but 25 hops could then take
25 ms, so the default is 500 µs until whole exchanges are compared.

A wrong guess: a hop on an idle loop was expected to cost about one bare wake-up, 22 µs. At 200
messages a second the round trip, about 6 hops, took 0.6 to 0.7 ms. At that cost 25 hops miss a 2 ms
idle target. The profile had no single cause outside the kernel, and the machine was too busy to
separate cold caches from contention. Fewer loops mean fewer hops, which is the first thing to try.

## Copies

Frames are handed over in the read buffer; only a frame that spans two reads is copied. Senders cut
frames at message boundaries, so only a message above 64 KiB is reassembled. Reassembly reserves at
most 8 times the bytes that have arrived, so a length field alone reserves nothing.
