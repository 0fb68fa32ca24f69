# A half-copied store was taken for a finished repair

## How it showed

An independent tester (a model) killed a node while it repaired its store, and deleted the damaged `store`. The node kept its proofs, and 24,000 of
120,000 streams vanished.

## Cause

A start renamed `store.new` whenever `store` was missing. Nothing marked the copy as complete.

## Fix

A complete, flushed copy is renamed to `store.repaired`. That rename is the commit point: a start finishes the replacement only from that name, and does
so even if `store` still exists. Otherwise a stale complete copy could be promoted much later.

## Tests

`StoreRepairTest.incompleteCopyDoesNotReplaceAMissingStore` fails without the fix. The script is `testing/faults/recovery/interrupted_store_repair.py`.

## Cost and limits

A repair takes one more rename. A complete `store.new` that an earlier release left between its two renames is not used, and the replicas are rebuilt.
