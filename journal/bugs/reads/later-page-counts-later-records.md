# A later page of a listing showed later records

The tester of histories (HI-3) found it. A stream got records and was trimmed between two pages, and the page then showed nine transactions in part. It was known that a later page showed later trims, and that a caller who passed only `after` got a new snapshot (KN18).

## Cause

The gateway ignored on a later page that a leader had marked its answer as inexact. The checker had an exemption for the same case.

## Fix

Such a page fails with `SNAPSHOT_EXPIRED`, and the checker's exemption is gone. One token now has both the name and the snapshot. `after` alone still starts a new snapshot, which is its purpose in `tandem streams --after`.

## Tests

`StateSnapshotTest`, two of whose tests used to assert the inexact pages; `RequestTest.laterPageOfAListingKeepsTheSnapshotThatItNames`; `history/listing_page_counts_later_records.py`.

## Cost

A caller that takes single pages for over 30 s, while the listed streams are trimmed, must start again.
