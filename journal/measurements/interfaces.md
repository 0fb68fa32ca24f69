# Each feature through each interface

## Missing features

A comparison of the interfaces found these gaps, before any timing.

| Gap | Now |
|---|---|
| TypeScript had no snapshot read, listing, read by prefix or lag, and a time had to be in microseconds. | Built |
| TypeScript had no placement key and no `failFast`. | Built. `failFast` has run only against a scripted gateway. |
| Only the command could delete by prefix. | Built in the three libraries |
| TypeScript does not compress. | Open. Node.js 20 and browsers have no synchronous zstd, and the node decompresses for them. |
| HTTP has no delete, of a stream or a prefix. | Open |

Consumer groups need a handler, so they exist only in the libraries.

## Times

`bin/time-interfaces` starts three nodes. Its records have log-normal sizes and random text, and stream *n* gets a share of 1/*n*. It checks each count, and not the content.
Every figure is one run on a virtual machine whose other cores were overloaded.

The input `wide` has 130,000 records of about 200 bytes in 60,000 streams, and ran on 14 cores of its own. A cell has the seconds, and in parentheses the client's CPU seconds.
An arrow leads from before to after [the changes](#changes). The command's times, and every CPU time, include the start of the process. The HTTP caller is a Python script.

| Operation | Java | Python | TypeScript | Command | HTTP |
|---|---|---|---|---|---|
| Commit each record | 1.2 (7.7) | 12.2 (7.9) → 9.6 (9.8) | 5.6 (9.2) → 4.2 (7.7) | 1.8 (7.8) | 3.5 |
| Read by names | 1.6 (6.8) | 7.2 (4.9) → 5.0 (4.7) | 3.6 (5.4) → 1.7 (2.7) | 2.0 (5.9) | 2.6 |
| Follow by names | 0.8 (5.7) | 4.6 (3.2) → 2.8 (3.1) | 3.0 (5.7) → 2.3 (4.8) | 1.5 (4.4) | 1.4, WebSocket |
| Read by prefix | 2.1 (6.6) | 6.7 (5.4) → 5.1 (4.4) | 3.1 (4.6) → 1.9 (2.7) | 2.6 (5.3) | 3.0 |
| Follow a prefix | 0.9 (5.8) | 3.3 (3.8) → 2.7 (3.1) | 2.0 (3.1) → 1.2 (2.0) | 1.5 (4.6) | 3.4; 1.3, WebSocket |
| Read 60,000 records from a time | 1.3 (6.0) | 4.2 (3.5) → 2.6 (2.2) | 2.5 (3.6) → 1.7 (2.1) | 1.6 (3.9) | 2.6 |
| Lag | 0.6 (2.1) | 0.8 (0.5) | 0.5 (0.7) | 1.1 (1.9) | 0.6 |
| Close, 100 in a transaction | 0.3 (2.8) | 0.7 (0.5) | 0.5 (0.8) | 0.7 (2.4) | 0.5 |
| Delete by prefix | 1.8 (3.9) | 2.2 (1.4) | 1.8 (1.4) | 2.5 (2.9) | |
| One host of a group answers all | 5.5 (13.5) | 25.7 (24.8) → 21.3 (20.9) | 15.7 (23.4) → 9.1 (15.2) | | |

Python ran first, on cold nodes. Its commit, follow and group code hardly changed, so those arrows show the noise, which reaches 40%. Java and the command listed every lag, and the others the largest 1,000.

The other inputs ran before the changes, on shared cores. These are the ranges in seconds over all operations but the group, and then the group with its host's start.

| Input | Java | Python | TypeScript | Command | HTTP |
|---|---|---|---|---|---|
| `small`: 37 records in 5 streams | 0.04-0.27; 2.7 | 0.02-0.09; 0.4 | 0.02-0.07; 0.6 | 1.0-1.9 | 0.02-0.37 |
| `deep`: 130,000 records in 7 streams | 0.08-4.7; 10.7 | 0.01-7.8; 8.3 | 0.02-6.3; 18.6 | 1.0-4.9 | 0.01-4.0 |
| `long`: 300 records of about 300 KB | 0.12-1.5; 4.5 | 0.02-0.9; 1.6 | 0.03-0.8; 3.0 | 1.4-5.2 | 0.05-3.3 |

## Changes

The client's CPU seconds in three alternating runs, against one node. Elapsed times on those overloaded cores varied by a factor of two, and showed no gain.

| Operation | Before | After |
|---|---|---|
| TypeScript reads the wide prefix | 4.6, 4.8, 3.8 | 2.9, 2.7, 3.1 |
| TypeScript follows it | 3.0, 3.0, 2.6 | 2.4, 2.1, 2.3 |
| TypeScript commits its records | 8.7, 8.7, 8.9 | 8.3, 8.0, 7.1 |
| A TypeScript host answers 30,000 inputs in 18,000 inboxes | 7.1, 6.9, 7.8 | 5.4, 4.7, 4.2 |
| The same in 3 inboxes | 1.3, 1.2, 1.2 | 1.0, 0.9, 0.9 |
| Python reads the wide prefix | 4.2, 4.5, 3.6 | 3.9, 3.8, 3.3 |

The changes were not timed apart. The shares below are from profiles.

- **Native allocations.** Each frame and each encoded string had its own `ArrayBuffer`, which took about 20% of a read or a commit. Small writers now share a slab of 8 KiB, and a received frame is a view of its chunk.
  A record's data is still a copy, because a view would keep the whole chunk outside the follow's budget.
- **One write for each record of a read,** 9 to 13%. The output was flushed in a microtask, which runs at every `await`. Node.js now flushes after the last microtask.
- **The position of each `opened` event,** 8 to 12%, is now formatted on access.
- **A `Set` as a queue,** 5% of a host with many inboxes. Finding its first element passes the deleted ones.
- **A busy inbox had 16 KiB of credit,** under one batch, so a TypeScript host waited for 13 of its 18.6 s on `deep`. It now gets a share of 16 MiB. A host with over 1,000 inboxes gains nothing.
  In the three runs with 3 inboxes, the elapsed time fell from 2.2-2.7 to 1.7-2.2 s.
- **Python's reads** no longer build a `Follow` for each stream, or validate its name twice.

Replacing TypeScript's `WeakMap` of submissions and its sets of waiters and calls saved 6 to 13% of a commit's CPU in two runs. That is near the noise, and was not kept.

## What remains

Python is the slowest interface: on `wide` it takes twice the command's time to read a prefix, four times Java's to run a group, and eight times to commit.
It uses one core, where Java uses three to six, and its profiles are flat: no function has over 6%. A read costs a follow for each stream, and a new inbox two requests and a claim.
Only a request for the records of many streams, or native code, would change that. Several inboxes could share one `STAT`, but one unavailable partition would then stall them all.

## Checks under faults

Each is one run on three local nodes with a load average of 60 to 110, at 99cc5f9b unless it says otherwise.

| Check | Result |
|---|---|
| `group_faults.py`: 2,000 agents on three hosts, through a killed host, a paused host, a killed node and a poison input. Java hosts | 32,809 inputs had one reply each, in order, and there was one dead letter. The slowest reply took 4.8 s. |
| Python hosts | 34,744 inputs, and 6.5 s |
| TypeScript hosts | 31,835 inputs, and 4.2 s |
| The same three at d91928ea | No violation, but the slowest replies took 13.9, 6.0 and 10.0 s. The cause was not traced. |
| `browser-follow.ts`: Chromium follows 40,000 streams through a rolling restart | All 200,000 records arrived once and in order, here and at d91928ea. The page changed its node in both. |
| `packaging/test-archive` at 169d3b03: the tutorial and the first programs, from the archive and the packages | Passed |
| Exchanges of 2,000 agents from the archive and the installed packages, outside the checkout | No violation. Java's `tandem bench` and a TypeScript program with a placement key each ran 2,000 a second for 15 s. Python's `agent_load.py` ran 1,000 a second for 20 s, and its node was killed. |
| Seeds 5001 to 5200, under their faults | None failed. 66 appended after a close, 55 reused an expired name, 66 followed a prefix, 80 listed a partition again, and in 41 a watched partition split. |
| `bin/bench-streams`: ten million streams expire on one node with a heap of 1 GiB | After each million, the live heap had 79 to 117 MiB, and anonymous memory was 2,136 to 2,185 MiB. The store reached 2,583 MiB, and an empty listing took 0.2 to 4.1 s. |

[The earlier run](../decisions/idle-expiry.md#ten-million-streams) of the last check had about 340 MiB less anonymous memory, and a store of 1,529 MiB. The cache of evicted streams, which may take 384 MiB, is new since then.
The store's size was not traced; compactions had little CPU. A run with the launcher's default heap was stopped after three million streams, while its larger caches were still growing by about 650 MiB for each million.
