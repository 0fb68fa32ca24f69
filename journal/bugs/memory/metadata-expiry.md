# The expiry of streams with metadata made small nodes exit

The tester of storage (ST2) found it. A node of 200 MB with 48 partitions exited at every start while it caught up on the expiry of 30,000 streams with 4,000 bytes of metadata.

## Cause

An entry had 512 `EXPIRE` rows, and each partition loaded all of their states before it applied one.

## Fix

An entry's loads omit the metadata, so an expiry never reads it into the cache. That also covers entries that 0.3.0 has logged, which the suggested smaller entries would not. The rows of an expiry, an epoch and a restore now call `reserveStreamState` too. With assertions enabled, as in all tests, `EntryWriter` fails for a row that changes a stream without that call.

## Tests

`PartitionMemoryTest.expiryLoadsNoMetadata` and `storage/metadata_expiry_heap.py`.

## Cost

A snapshot cannot undo the expiry of a stream whose metadata was omitted, as for omitted cursors. A read of that stream then starts again. Other streams are no longer affected by that.
