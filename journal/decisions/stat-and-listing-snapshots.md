# Each stat and each listing is one snapshot

## Problem

Four writers appended to the same 8 streams in each transaction, without any fault. In release 0.2.0, 187 of 400 calls of `stat` on those streams returned unequal offsets, and
all 200 listings did. Each stream was read at its own moment.

## Options

| Option | Verdict |
|---|---|
| List only names | It removes released fields, and a transaction that creates two streams still shows in one. |
| List the names, and then take a snapshot of them | It misses a stream that is created in between, and needs two requests per name. Not built. |
| One snapshot per page | `tandem streams` and a wide `stat` still show part of a transaction. It remains the behaviour for a caller that passes no timestamp. |
| One request for a `stat` of up to 100,000 streams | The limit on the size of cursors would apply to ten times as many streams, and more streams would still be torn. |
| Take a wide `stat`'s timestamp from all partitions | It saves a pass, but an unrelated partition's outage would stop the `stat`. |
| Fail a listing whose snapshot is too old | A loop that works on each listed stream would start to fail after 30 s, or after any leader change. |
| Pages share a timestamp, and leaders derive the offsets at it (chosen) | No node keeps state for a caller. |

## Decision

The timestamps in a stream's index give its end at any earlier time, so a listing does not expire. `EndOffsetSearch` looks backward in memory, and then bisects the stored index.
It skips the store unless a checkpoint has started since the timestamp. Trims and deletes come from the [undo log](snapshot-reads.md). If that cannot undo them, a first page starts
again, and a later page shows them. A `stat` also has cursors, so its client starts again, at most ten times.

An answer of a partition may now end early, and name where to resume. That bounds its memory when many streams are newer than the timestamp. It also lets the gateway ask all
partitions at once, each for about its share of the page. It used to ask eight at a time, each for a whole page.

## A restore between two pages

The first version passed only the timestamp, so a later page listed the restored cluster as if it were the same snapshot. These options were compared by reasoning.

| Option | Verdict |
|---|---|
| Refuse a timestamp between a timeline's last ceiling and the start of the next | It needs no new field, but misses a restore after which cluster time is behind the timestamp. |
| Each page carries every partition's timeline | 8 bytes per partition do not fit an HTTP header. |
| A digest of the timelines that covered the timestamp, by their ceilings | It survives a reboot. But a ceiling is up to 100 ms ahead, so it misses a snapshot of running disks from just before the first page. |
| A digest of the current timelines and recovery numbers (chosen) | It misses only a revert of all machines with their memory. The price is that a reboot of most of a partition's nodes also ends a listing. |

Each partition counts in proportion to its hash range, so a split whose halves keep the timeline leaves the digest unchanged. Every page now asks every partition, also if its range is empty.

## A wrong first version

The simulator's new check failed 5 of 500 seeds. In the one that was traced, a stream was appended to and deleted after the timestamp. The undo log brought it back, but a checkpoint had dropped its
index entries, so the page counted the later record. Such a stream is now omitted, and one that was trimmed in that way is listed without records.

## Cost

Three nodes with default settings and a Python client shared four cores of a busy machine, with the four writers running. These are the medians in ms of three alternating rounds, after one round of warm-up.

| Call | 0.2.0 | Now |
|---|---|---|
| `stat` of the 8 busy streams | 7.9, 9.0, 5.2 | 15.1, 13.9, 9.7 |
| `stat` of 30,000 idle streams | 229, 234, 195 | 381, 367, 303 |
| Listing of the 8 streams | 34.0, 28.6, 26.0 | 16.9, 15.0, 11.1 |
| Listing of 30,000 streams | 216, 225, 182 | 166, 168, 164 |

None of the 400 calls of `stat` and 200 listings of the busy streams was torn. A `stat` of one stream is unchanged. A slow listing pays one index lookup per stream once its partitions have
started a checkpoint, and a listing can make each idle partition log one empty entry. Neither was measured.
