# Clients' results in the store

## Problem

A partition keeps a result until its client promises not to send that id again, for up to the retry window. Nothing limited the results of an active
client, so [failures](../bugs/memory/failed-results-fill-heap.md) or [a watermark that stands still](../bugs/memory/unresolved-transactions-fill-heap.md) stopped nodes.
The client decides when it promises, so no change of the promises can give a bound.

## Options

Only the last option was built and measured.

1. **Expire the oldest results above a limit.** That allows no duplicate, but the oldest ids are the ones that a client still waits for. After an outage they would end as `EXPIRED`, with an unknown outcome.
2. **Refuse a client above a limit.** A refusal is a fence, which is one more result. One unavailable partition would also stop the client in all others.
3. **Allow more exceptions in `FINISHED`.** Released clients would not send them, and every partition logs them all, which [worsened an overload](overload.md) before.
4. **Move results to the store.** The [archive of idle clients](departed-clients.md) already has filters, expiry, snapshots, and a share of the budget that starts checkpoints.

## Decision

Option 4. Whenever a partition's results exceed 128 KiB of heap, every replica moves all of them to the archive, each under its client id and sequence.
A history remembers its highest archived sequence. The leader consults the archive only for an unfinished id up to that sequence, so a new transaction costs no lookup.
If the filter passes, the message waits for a read on a worker, which is repeated if a checkpoint ended meanwhile.

`ARCHIVE_CLIENT` moves the client's results in the same way, so `RESTORE_CLIENT` carries only promises. The horizon now also advances to expire a generation
of the archive. A client that is never idle would otherwise keep all of them.

## Data of format 4

A checkpoint is decoded one result at a time, under the same limit, and the loading worker stores the archived results as it goes. A first version left that to
the next checkpoint, whose one write exhausted the heap of nodes of 200 MB that had crashed after about 240,000 duplicates.

Replicas start from different checkpoints, so they can have archived different results.
That is harmless while each reads its own archive, but `RESTORE_CLIENT` gives all of them the leader's history. A replica that applied an old `ARCHIVE_CLIENT` row
before its upgrade has no separate results, and would take the leader's archived ids for new ones. A replica that replays such a row therefore makes its archived ids obsolete.
So does the restore of an old history, for the oldest results beyond 4 MiB.

## Cost

- An archived result occupies the store for the retry window, even if its client finishes it sooner. A repeat of its id can cost one read.
- A transaction whose predecessor's result is only on disk is aborted retryably.
- In the two cases of format 4 above, a retry across the upgrade gets `EXPIRED` instead of its result.
- The promises of active clients are still outside this limit. Each has at most 4,096 exceptions.
