# The cleaner frees any segment

## Problem

The cleaner freed only a prefix of the log, and only one that was at least half garbage. Five fault cases ended with writes refused for good on disks that
were 25 to 50% garbage ([bugs/storage/garbage-behind-live-data.md](../bugs/storage/garbage-behind-live-data.md)). One pinned position also kept everything after it.

## Options

| Option | Verdict |
|---|---|
| Keep the prefix, and copy at any cost | Rejected by arithmetic. With 60% permanent data every pass copies all of it, and a pin still keeps the whole later log. |
| Free any segment, and infer the gaps from the missing files | No change of format, but a lost segment would look like a released one. |
| List the gaps in a second file | A restored manifest and that file could disagree. |
| List the stored ranges in the manifest (chosen) | One atomic value. It can outgrow its block, so the two copies now alternate in stripes, and the old layout is the case of one stripe. |

Ranges end at batch boundaries, because payloads and records of formats 1 to 4 are verified by the checksum of their whole frame.
The log's *start* now means the end of the last gap. Recovery, the search for lost entries and the table of entry locations use it as before, so none of them sees a gap.
An export pins an epoch of the cleaner instead of a position, since its view can refer to any segment.

## Policy

A gap forces snapshots on every replica that is behind it. Freeing all garbage at once would make a node that was away for seconds fetch its permanent data again. So
while there is room, the newest garbage stays, up to an eighth of the live data in front of it.

A fixed limit of half, with a higher one on a nearly full disk, would clean evenly mixed data only while writes are refused. The limit therefore rises continuously as space runs out.

## What failed

- The first version chose segments by their own live bytes, and then extended them to batches. In the simulator a batch of copies spans 24 segments, so freeing one segment
  copied a whole batch, whose new edges were chosen next. A node wrote 24 MB for 10 MB of records and used up its reserve. A range must now reduce the stored or the
  allocated bytes with its edges counted. `LogCleanerTest.addedNodeFreesTheDisksOfAFullCluster` checks that an idle cleaner writes nothing.
- Dropping the rule for prefixes left small dense segments behind, and with them gaps, where the old cleaner had left none. It is back as a second rule.
- An earlier attempt at the same design lost a record, which the simulator's seed 24 showed. Its cause was not recorded.

## Evidence

`storage/write_ten_quotas.py` writes 5 GiB through quotas of 512 MiB, 60% of them permanent, with a returning node and a replaced disk. Every retained record was right, and the
peak use per quota written stayed between 440 and 456 MiB. Its writer is faster than the cleaner, so commits were often refused and repeated, and the reserve bounds that peak.
The run shows that no garbage accumulates. It does not explain the rising peaks of the two soaks, which had no quota.

Of the simulator's seeds 1 to 300, 115 released segments while the log had a gap.

## Cost

A disk that is short of space copies up to 31 bytes to free one, and scans its index continually, with the usual pauses. It also gives up the history from which a
replica could be rebuilt locally earlier than before, when it did so only at the reserve. That was [undone](../bugs/storage/cleaner-ends-local-rebuild.md). Older builds cannot read a manifest with gaps; data format 5 was not released.
