# Streams that end

## Problem

The only way to end a stream was `delete`, which drops its records. A reader of a finished job could not tell "no more records" from
"none yet", so applications invented an end record, and nothing refused a late append behind it. A trim was a request of its own, so a
history could not be replaced by its summary atomically. A stream has a limit on its cursors, and none could be removed.

## Where the changes travel

| Option | Verdict |
|---|---|
| A request for each, like `trim` | Not atomic with the last record, and each needs its own rule for retries. |
| Records with reserved headers | They take offsets, a trim removes them, and every reader must skip them. |
| A part of the transaction's conditions (chosen) | Ordering, retries, idempotency keys and splits already carry conditions. |

Only the last was built. On the wire the changes are one tagged field of `COMMIT`, so other transactions have no byte for them.
In memory, one immutable `StreamAttributes` replaced two fields of `Stream`, and every plain stream shares one instance. A transaction that
sets a cursor now allocates one more object, for the time of the change.

Short alternating runs of 3 nodes at 50,000 exchanges/s took 73, 81 and 67 µs of server CPU for each exchange before the change, and 66, 75 and 73 µs
with it. The median delivery times were 12.4, 16.0 and 12.5 ms, and 12.3, 12.4 and 13.2 ms. The runs are too noisy to show a cost below about 10%,
and they precede idle expiry.

## Rules, and their reasons

- **A close clashes with open appends, like an expected offset.** Otherwise an append that was prepared earlier could get a later timestamp,
  and land behind the end that followers have seen. The cost is that a close retries on a stream with appends in doubt.
- **A trim's offset is at most the next offset before its transaction.** A position at the first offset names the record before it,
  so the publication waits until that record's stamp is read.
- **Metadata is replaced whole.** A merge needs a way to remove a name, and a size check against every order of the pending writes.
- **A cursor's removal loads all of the stream's cursors**, which avoids tombstones in the store.
- **A client that discards buffered records reopens a follow that has ended with `STREAM_CLOSED`.** The end otherwise overtakes the records
  that a slow consumer must fetch again.
- **`state` in JSON keeps its three released values**, with `closed` beside it. Python's `StreamState` stays a tuple of four, with more attributes.
- **A token needs `manage`, or both `append` and `sender`, to close a stream.** With `append` alone, any caller could close another's inbox.

## Trace headers

A tracing library gives each attempt a new `traceparent`, so a retry with the same idempotency key was refused as different content.
The key's digest now omits `traceparent` and `tracestate`. A list of ignored headers in the settings was rejected: a change of it would
invalidate the stored keys. A key that an earlier release has stored is compared with the old digest too, which the gateway computes
only if those headers occur.

## What the tests detect

`StreamChangesTest` fails with the mutations `close-reserves-stream` and `append-sees-decided-close`. In 30% of the seeds, `LifeCycleWorkload`
races closes, trims, metadata and expiry with appends under the seed's faults and splits, and `LifeCycleModel` checks the answers.
