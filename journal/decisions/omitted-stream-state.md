# A stream's metadata stays in the store

## Problem

A `Stream` had three sizes: one for the cache, one for a subscription and one for a pending load. Only the first included its metadata, so follows, wide appends and expiries each held up to 25 times their charge ([follows](../bugs/memory/followed-metadata.md), [expiry](../bugs/memory/metadata-expiry.md)).

## Options

Only the last was built. The numbers are calculated.

| Option | Verdict |
|---|---|
| Charge the metadata to the subscription. | A follow would take 4 KB, against the brief's fixed budget, and a later change of the metadata cannot be refused for it. |
| Let loads wait for a budget in bytes. | An entry needs all its streams at once, so partitions that each hold a part could wait for each other for ever. |
| Unload a followed stream completely. | Each write to an evicted, followed stream would read the store, also in the main job. |
| Omit the metadata, as cursors are omitted, and charge the rest. | Chosen. |

## Design

- A load omits metadata above 128 bytes, unless it is for a read of the whole state or for a write that replaces the metadata. Omitted means that the store has the current value, and a checkpoint copies it from there.
- `StreamCache` charges a stream to its capacity while it is cached, and otherwise charges its state to the subscriptions' budget. A stream leaves the cache only when it is clean and has no pin.
- A followed stream that is not cached keeps up to 512 bytes of cursors and metadata while that budget is at most a quarter full, which saves consumer groups a read. Otherwise it keeps up to 72 bytes. The placeholders of omitted cursors are shared.
- `StreamCache.measureHeap` recomputes both charges. The simulator calls it on every replica, so code that changes a stream without a charge fails nearly every scenario.

## Limits

The 72 bytes can be added to a stream that is subscribed already, so the budget can be exceeded by about two fifths. The pool counts that, and other budgets then shrink.
