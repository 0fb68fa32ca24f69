# The return of one node stopped both others

**Found by** an independent tester (a model).

**Symptom.** One node of three returned after a stop, or with damaged entries. Both others ran out of heap within seconds, with 200 MB to 1 GB each.

**Cause.** Each partition read ahead 1 MiB or one whole entry for each follower, and answered each repair request at once. Nothing limited the sum.

**Fix.** All these reads go through `TransferReader`, within [one budget for the node](../../decisions/transfer-memory.md). So does the read of a committed entry's hash for a removed replica.

**Tests.** The cases of `TransferMemoryTest` for catch-up and repair fail without the fix. The second one first passed on the old code: its requests arrived one by one,
so the congested lane refused most of them. It now pauses the responder while they arrive. `testing/faults/storage/catch_up_heap.py` passes in all four cases, and so does `entry_repair_heap.py`.

**Cost.** Reads for a lagging peer can wait for memory. No format changes.
