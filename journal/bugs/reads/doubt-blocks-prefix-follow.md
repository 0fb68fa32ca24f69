# A transaction in doubt hid all streams of its partition from a prefix follow

The tester of the core (CO3) found it. With two of five nodes down, a new prefix follow got few streams of the 29 available partitions, and so did a new host of a group.

## Cause

A watch used the pages of an ordinary listing, which wait for every prepared transaction of the partition.

## Fix

A watch's page waits for at most 1 s, and later pages do not wait while that transaction stays in doubt. The registration announces its streams when they are published. Not waiting at all, as the tester suggested, would let a follow from `tail` deliver an acknowledged record that a new leader has yet to publish again, without any outage. The leader must know that a page is a watch's, so this needs format level 2.

## Tests

`PrefixFollowGapTest.transactionInDoubtDelaysOnlyItsOwnStreams` and `answers/doubt_blocks_prefix_follow.py`.

## Cost

A follow from `tail` that starts in an outage later delivers the transactions that were in doubt at its start.
