# Small commits with the key of a large transaction exhausted the heap

An independent tester (a model) found it while checking the fix of [the offsets of `KEY_MISMATCH`](../commits/key-mismatch-offsets.md).
A key belonged to a transaction of 10,000 appends. 20,000 pipelined commits of one append with that key, or one NDJSON request of
10,000, ended a node of 512 MB with `OutOfMemoryError`. No release had the fault.

## Cause

That fix made a key's result grow with the original's appends. Each refused commit held 80 KB of offsets in its key lookup, in its
result and in the HTTP server's client, but was charged to the budgets only by its own size.

## Fix

A lookup keeps the first 256 appends of the original, or as many as the refused transaction has, or as many as the original has
streams, whichever is most. A duplicate needs only one offset per stream, and is unchanged.

## Tests

`IdempotencyKeyTest.mismatchOfALargeOriginalIsBoundedByTheSizeOfItsRequest`; `edge/key_mismatch_heap.py`, also with `--http`.

## Cost

A small transaction that reuses the key of one with over 256 appends gets a prefix of the original's offsets. Nothing in the result
marks it as a prefix.

## Limits and wrong guesses

The first attempt truncated only the result. The node still ran out of memory, because each waiting lookup held the whole original.
Returning every offset would need a budget for results at the leader, at the gateway and in the HTTP server.
