# A transaction in doubt stopped the expiry of unrelated records

An independent tester (a model) found it. One partition lost its majority during an exchange. In the other partition, none of 4,192 later records expired
under a limit of 2 s, and its disks filled.

An age mark promises that nothing at or below its timestamp is published later, so the marks stood still at the transaction's proposal. Its payload also pinned
the later log, which [the new cleaner](../../decisions/cleaner-segments.md) ended.

## Fix

The leader also samples its own clock and timestamp in `PublicationAges`. A sample says only that the records published so far have that age. If a record with a lower
timestamp is published later, the samples are lowered, and running passes that could have selected it end. The late record therefore lives for its full limit.

Marks at the partition's clock were rejected, because the late record would then expire as soon as it was published. A second series of replicated marks was rejected
as a change of format for a small gain: a new leader starts its samples again, which delays expiry by one limit.

## Idle streams

A later tester (a model) found that `--max-idle` still used only the marks, so no stream of an available partition expired during another's outage. It now uses the samples too.
That needed two more rules. A late change of cursors or metadata lowers the samples as a record does, and each page of expiries is checked against late publications before it is logged.
`InDoubtExpiryTest.transactionInDoubtDelaysOnlyTheExpiryOfItsOwnStreams` and `commit/doubt_blocks_idle_expiry.py` fail without it.

## Tests and limits

`LogCleanerTest.transactionInDoubtDelaysOnlyTheExpiryOfItsOwnRecords` and `storage/in_doubt_pins_log.py`.

Idempotency keys and transaction ids still age only by the marks, because every replica has to agree on them. They take about 55 bytes each in the store, and none of the log.
