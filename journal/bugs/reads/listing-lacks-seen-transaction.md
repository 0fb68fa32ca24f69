# A listing lacked a transaction that a follow had delivered

An independent tester (a model) found it. After a follow had delivered one record of an exchange, 1 to 5% of the listings had that exchange in one stream only.

## Cause

A listing waited for inherited and published transactions, but not for those that the leader itself had prepared, and that another partition may have published.

## Fix

It waits for every transaction that is prepared when leadership is confirmed. `ResolutionBarriers` counts them, so a listing does not visit them.
Each listed stream is now linearizable, as in `stat`. A listing is still no snapshot, and the guarantees now say so.

## Tests

`CausalOrderTest.listingWaitsForATransactionThatAnotherPartitionHasPublished`; `history/listing_shows_half_transaction.py`.

## Cost

A listing of a busy partition takes about one commit longer. It waits for any transaction in doubt, but a partition without a leader stopped it before too.
