# The history of departed clients

This problem is open. The figures for the options are arithmetic; none was built.

## Problem

A client that exits without `close()` leaves its last results in every partition that it touched, for the retry window.
A stress test measured 24 KB of heap per client after 50 pipelined exchanges. With a heap of 1 GB, 40,000 such clients cut the rate from
49,000/s to 574/s. Their 960 MB fill that heap. Each checkpoint also encodes all of them again, on the loop.

## Options

1. **Forget clients early, by advancing the horizon.** A retry within the window would lose its result. Rejected.
2. **Keep an idle client in its checkpoint encoding.** That is about a third of the heap, and a checkpoint copies it without
   encoding. The collapse moves to about 120,000 clients, and nothing is bounded.
3. **Move idle clients to the store.** This bounds both costs. But every replica decides whether an id is new while it applies
   `PREPARE`, `FENCE` and `FINISH`, and the leader looks ids up synchronously when messages arrive. Each lookup would have to wait for
   a load, and one that takes "not loaded" for "unknown" duplicates a transaction or fences a committed one. Each new client would also
   cost a store read per replica, or a filter.

## Decision

Option 3 belongs to the replacement of the transaction table, in which only the leader executes. Results can then be treated
like [idempotency keys](idempotency-keys.md): rows under the client id and sequence, one row for the client's watermark and bound,
written once by a checkpoint, in generations that the horizon deletes whole. The leader consults a filter at a client's first
transaction, and loads that client's rows before it logs anything.
