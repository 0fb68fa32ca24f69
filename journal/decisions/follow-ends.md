# How follows end and resume

## Problem

In 0.1.0 several wrong states looked like normal ones. A follow of a deleted stream completed after 64 of 2,000
records. A follow that resumed at a deposed leader caught up at 600 of 610 records. On a re-created cluster a native
follow went silent, and an event stream continued in the new history. A Python read ended normally after a cancelled wait.

## Deletes

| Option for a follow that is behind | Verdict |
|---|---|
| Deliver the rest first | A stalled follow would keep deleted records readable. |
| Make every `STREAM_DELETED` an exception | Breaks each loop that ends by a delete, and released clients would stay wrong. |
| End it with `OFFSET_TRIMMED` (chosen) | The records count as trimmed anyway, and released clients already raise that error. |

The server's check was not enough. Both clients drop the queued records of a stalled consumer, and did so after the
follow had ended too, which again left a normal end. They now keep such records unless other follows need the budget,
and then replace the error.

A delete of an unused name fails. The first version checked that at the leader. But a gateway repeats its request after a
route reset, so a delayed copy could have deleted a stream that was created after the client had been told "not found".
The gateway now reads the state first, and sends no `DELETE` for an unused name.

## The caught-up event

A resumed follow does a linearizable read unless the client says that it has caught up before. The flag has that
polarity so that released clients are right too; they pay one read for each follow that resumes. As on a first
open, such a follow gets no record until its partition has a leader with a majority and its stream's unpublished transactions have ended.

## Another cluster

| Option for native clients | Verdict |
|---|---|
| End at the first `WRONG_CLUSTER` | One address that another cluster has reused would end the follows of a healthy cluster. |
| End when every address refuses | Stays silent if the new cluster has fewer nodes. |
| End when one refuses for good, and every address has failed since (chosen) | A false alarm needs an outage of all known nodes. |

Any final refusal counts, because a new cluster rejects an old token before it compares cluster ids. Only follows and reads end:
commits and requests have timeouts, and the client still works if its own cluster returns.

HTTP callers have no session, so their positions carry the cluster id and the partition's history id: `OFFSET@HISTORY`.
That also covers a recovery with data loss. Bare offsets are still accepted, and cannot be checked.
A restarted process has no session either, so the Java client, the Python client and the command line report and accept the same text.

## Python iterators

Any exception ends an asynchronous generator, so `read`, `list_streams` and `iterate_events` are classes now. A request in flight
survives a cancelled wait. The first version put the remaining timeout into `asyncio.timeout`, which never fired when
the caller's timeout expired in the same iteration. The read now adds up its waits and checks the sum itself.
