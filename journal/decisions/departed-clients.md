# The history of departed clients

The figures for the options are arithmetic. The stress test has not been repeated with option 3.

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

Option 3, which became simple once [only the leader executes](one-round.md). A partition keeps up to 256 KiB of clients that have been idle for 3 s.
For each further one the leader logs `ARCHIVE_CLIENT`, and every replica moves the history into a second table of [idempotency keys](idempotency-keys.md).
That table already has filters, snapshots, and generations that expire whole, here by the horizon.

The leader consults the filter for a client that is not in memory. If it passes, the leader holds the client's messages, reads the history on a worker, and logs it in
`RESTORE_CLIENT`, so followers read nothing. A returning client pays one more replication round.

The share was first the node's budget divided by the cluster's partition count. By arithmetic that left 76 clients per partition on 1,000 small nodes, where each of `fleet`'s 1,000 clients returns to a
partition every 13 s, so about 70% of the `PREPARE`s would have waited for `RESTORE_CLIENT`. It is now divided by the node's own replicas. The limit of 256 KiB held about 1,090 clients with one result each, which was too close.
It became 12 MiB per node, as before for 48 replicas, and 1 MiB per replica. In the simulator, with 16 nodes and 32 partitions, no client of 20 is now restored. Nothing was measured on machines.

[Results have their own keys](client-results-in-the-store.md) in that table, so the row has a bounded size.

A client with a live transaction is never archived, even if this leader has forgotten that transaction. The next leader would log a result for it, and so start a
second history that hides the archived one.
