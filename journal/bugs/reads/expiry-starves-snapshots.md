# Steady expiries kept a wide snapshot from finishing

The tester of the core (CO6) found it, without any fault. A `stat` of 45,000 streams failed, and a read of them hung.

## Cause

A leader could not undo an expiry, because it did not keep the cleared cursors and metadata. One expiry restarted the whole snapshot.

## Fix

While a snapshot may be running, an expiry records those values as a transaction does. If the stream's cursors are not all in memory, the snapshot still starts again.

## Tests

`IdleExpiryTest.laterPageOfAStatHasTheValuesOfAStreamThatHasExpiredSince` and `answers/expiry_starves_snapshots.py`.

## Cost

Expiries use more of the undo log's budget for 30 s after a snapshot.
