# Expiry of idle streams

## Problem

With a stream for each job or conversation, `--max-age` cuts the start of one that is still going on, and leaves every finished one in the
listings with its cursors. `delete` makes the name unusable for ever.

## What remains of a stream

A name may be used again, but an offset may not: a stored position would then name another record.

| Option | Verdict |
|---|---|
| Nothing remains, and a new stream starts at its partition's highest expired offset | No disk for each name. A stream that never existed would no longer start at 0, which breaks `expected_offset` 0. |
| A tombstone in a key space of its own | Listings pass none, but every first use of a name needs a second lookup. |
| The stream's value remains, with only its offsets (chosen) | Loading, splits and backups need no new case. Each name keeps some disk. |

Only the last was built.

## Finding and expiring them

A periodic scan of the stream table would cost more with each name that has ever existed. `IdleIndex` orders the live streams under an idle
rule by their last change. Each replica derives it in its checkpoints, so it costs nothing without a rule.

The leader logs a row with a cutoff, and each replica tests the cutoff again when it applies the row. No transaction may span the row, because
its conditions were checked against the old state. So a stream with a pending write is skipped, and writes get a retryable abort until the row
has committed. The mutations `expiry-waits-for-pending-writes`, `expiry-refuses-writes`, `backup-repeats-expiry` and `listing-undoes-expiry`
show that the scenarios need these rules. The first scenario for a pending write passed without its rule, because the write was never in doubt.

Earlier formats have no time for a cursor's change. The first row for such a stream only sets that time.

## Ten million streams

`bin/bench-streams churn` ran on one node with 9 partitions, a heap of 1 GiB and `--max-idle 5s`, on busy shared cores. Each stream had a
random name of 40 bytes, a record, a cursor, metadata and a close. Each million had expired 9 to 20 s after its last write.

| Streams so far | 0 | 1 M | 2 M | 4 M | 6 M | 8 M | 10 M |
|---|---|---|---|---|---|---|---|
| Live heap, MiB | 14 | 176 | 185 | 182 | 175 | 187 | 173 |
| Anonymous memory, MiB | 1,436 | 1,701 | 1,743 | 1,829 | 1,837 | 1,840 | 1,840 |
| Store, MiB | 0 | 306 | 395 | 685 | 991 | 1,529 | 1,529 |
| Empty listing, s | | 0.40 | 0.47 | 0.59 | 0.62 | 1.74 | 0.65 |
| The same before the index had names, s | | 0.62 | 1.70 | 1.89 | 2.60 | 5.22 | not run |

Memory is flat. The store grows by about 150 bytes for each name.

**A wrong guess:** that listings could skip the expired values cheaply. Their time grew with every name that had ever expired, so the index now
also orders its streams by name. Each row of listings is one run, and noisy: the new one reached 2.4 s at 7 million, when writing also took
three times as long. The remaining time was not profiled; the store's uncompacted deletions are the likely cause. If the rule is removed,
its index goes too, and listings pass the expired names again.
