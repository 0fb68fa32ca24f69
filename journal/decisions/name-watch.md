# Finding the streams with a prefix

## Problem

A dashboard polled `streams` and `stat` each second, which took 1.2 s for 40,000 streams, and showed a new stream after up to 1.5 s. An agent host needed a list of its inboxes.

## Options

1. **A follow of a prefix in the server,** which sends records. It would need credit, catch-up and history checks a second time. Not built.
2. **Leaders push names,** and the client lists. Every election would make each client list all partitions, and one unavailable partition would stop all discovery. Not built.
3. **The gateway polls each leader, and lists one partition when its registration is new.** Chosen. A poll is an ordinary upstream request, so elections, resets and splits repeat it without new code. It also is the flow control: a gateway
   whose client does not read sends no poll. A leader may drop a registration for any reason, so it has one recovery path. Without a watch, a record costs one test of an empty map.

A registration has its own queue of names. One ring of recent names per leader would bound memory better, but needs a timer to know when no one watches.

## What the clients decide

- **`tail` cannot be passed to each follow.** A new stream would lose the records that it gets before its follow opens. The announcement has offsets for that reason.
- **Ended names must be remembered,** or a closed stream is delivered again after each election. To keep memory flat, the client lists again when its names have doubled. Announcing removals would be lost with a registration, too.
- **A trim is reported, and the stream goes on.** The client cannot tell a trim from an expiry that is followed by a new use of the name.

## Resuming

A position is one offset per stream. A single token would need a consistent cut through all follows, which costs a listing per cut. A timestamp as the token would repeat records.
So an `EventSource`, whose only state is one id, is refused at its reconnect, and a `POST` with offsets resumes exactly. The first design, which replayed from the start, would have repeated records silently.

## Mistakes

- The leader first announced a record whose offset was the stream's first offset. A writer that trims to its own record in each transaction would have announced every record. It now compares the start offset.
- A plain follow waits for an expired name, so a prefix follow kept one follow for every stream that had ever existed. The flag `ends at expiry` ends it. A check by `stat` at each new listing would have needed the same race-prone code in every language.
- A new stream first opened at `earliest`, which silently skipped records that were trimmed before its follow opened. It now opens at an offset. After an election, a reused name that the client has forgotten gets a needless `OFFSET_TRIMMED`.
- `follow --prefix` first exited at a trim, so an export that retention had overtaken could never resume.
- The simulator's workload had 900 follows, more than a node gets that cannot borrow from its memory pool. Its refusals looked like a lost name.

## Result

`bin/time-interfaces`, three nodes and the client on 14 cores of a busy machine, one run each. Times are in ms.

| Interface | 1 stream | 100,000 records in 40,000 streams | The same, with the names given |
|---|---|---|---|
| Command | 578 | 1,072 | 1,149 |
| Event stream | 21 | 1,911 | |
| WebSocket | 18 | 888 | 1,016 |
| Python | 19 | 2,220 | 2,277 |

In 400 seeds, gateways listed a partition again 2,501 times, and replaced a split one 745 times. No seed fills a leader's queue of names; a scripted test does.
