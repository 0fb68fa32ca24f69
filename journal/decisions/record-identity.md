# Tying a record to its stream and offset

## Problem

A stored record's checksum covered only its own bytes, so [any intact record of the same length passed](../bugs/storage/foreign-record-served.md) at any position.
The fix had to cover the records that formats 1 to 4 have already stored.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Add the stream's name to the record's checksum | The gateway knows no offset, so two records of one stream stay interchangeable. It does nothing for old records. |
| Add the position to the record's checksum | An entry has the same bytes on every replica and on the wire, so each replica would have to rewrite every payload. A position that was used twice passes. It does nothing for old records. |
| Verify the log's frame on every read | It needs no new format. But a frame has up to 24 MiB, nothing stores where it starts, and one flipped bit costs every record in it. |
| Rewrite the index at the first start | The node would be down for a read of its whole log. |
| The checksum in the index, and the frame for entries without one | Chosen. |

## Design

The gateway writes each record's checksum next to its length in the `StreamWrite`, under a flag that was unused. So the value reaches the index through the rows,
which are verified whenever they are read, and never comes from a read of the record. Reading it from the payload when the row is applied would block the loop, and would
trust the bytes in question. A stored chunk has the checksums after its old contents, so old chunks decode unchanged. Zero stands for "unknown"; a record whose checksum is zero
only takes the slower path. `RecordLocation` is the one place that decides whether bytes are the record.

For an unknown checksum, `RangeVerifier` searches backward for the frame's header, byte by byte, as far as the start of the batch. Walking forward from that start is exact,
but reads half a group commit per record, and fails behind any damaged length. A payload can imitate any number of headers, and testing one reads up to a frame. So the search tests
four, and then falls back to the forward walk. `VerifiedFrames` keeps a checksum per block of recently verified frames, in 1/64 of the log buffer's size. Remembering only that a frame
was intact would miss later damage.

## Cost

- 4 bytes per record in the store and in the recent index (36 instead of 32), and 8 in the log and between replicas, because `PUBLISH` repeats the write.
- A cold read of an old record also reads its frame, in windows of 64 KiB. One node of 1 GB served 150,000 records of 2 KB in format 4, from up to 3,000 streams of uneven length, and every record was checked.
  The earlier build read 1.0 to 1.7 GiB for that, and this one 9.1 to 9.2 GiB. On a shared machine they took 4.7, 4.8 and 5.0 s against 47.3 and 47.1 s, and under more load 19.8, 40.8 and 38.5 s against 56.5 and 62.0 s.
  The third run of this build hit the script's time limit in both series. Records with a checksum in the index need no additional read.
- Damage to an old frame makes all its records unverifiable, where it used to cost only those that it hit. They are fetched from another replica. Without one they are refused,
  because a flipped bit in a neighbour cannot be told from a misdirected block.

## What it cannot detect

An old record that an earlier build has already replaced, by moving or importing a foreign record or by reusing its position, lies in a valid frame. No node has a checksum to compare it with.

## Mistakes

The first verifier took bytes that the caller had read, and read their blocks again to compare. It read 16.4 GiB in the measurement above, and took 60 to 69 s.

The first version searched for stored trims at every start, also on a new node. Its extra jobs shifted the simulator's random numbers, and two scenario tests that depend on them failed.
