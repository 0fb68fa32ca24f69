# Checking every record without keeping the history

## Problem

Ten minutes at 150,000 exchanges/s is 180 million records, seen by up to 1,000 load machines. Keeping
even 32 bytes for each is 5.8 GB, which competes with the load for memory and cannot be sent anywhere. The
machine that gets an acknowledgement is usually not the one that gets the delivery.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Record the history and check it afterwards, as the simulator does | Memory and transfer grow with the run |
| Match each acknowledgement with its delivery in a table of what is in flight | Needs both on one machine, and a stalled or replaying follow keeps every entry alive |
| Check a sample of transactions | The defects of interest hit a few transactions at one failover |
| Order-independent sums per stream | Chosen |

Acknowledgements add a hash of (stream, offset, timestamp, identity, length), and deliveries subtract it.
Everything that needs order is checked by the follow as records arrive, in constant space. A payload is a
function of its first 8 bytes, its stream and its length, so content needs no state at all. Sender order
needs none beyond one number: the identity contains the intended send time, and a stream's receipts are
exactly what that agent sent.

The price: a mismatch names a stream, not a transaction. Across machines it names a bucket of streams.

## Follows that see part of a stream

A sum only compares whole streams, but observers start late, stall or are throttled.

- Snapshots of the owner's running sum at the observer's start: the owner may already be past that offset,
  or on another machine.
- A cut by send time: a follow that opens late because of a fault would be a false violation.
- Chosen: the second read after the load sums the same range that each follow received. It also serves
  streams that nobody follows and agents that retired. Its limit is time, so partial observers are read first.

## Unknown outcomes

A transaction without an answer may be in its streams or not, so their sums cannot be compared. They are
excluded and counted. For a crashed client that would have excluded exactly the interesting streams, so its
replacement submits the unfinished exchanges again with the same keys, and nothing stays unknown.

An exchange that two clients submit may be committed by the second one, out of its sender's order. That is
correct behaviour, so the identity has a flag that exempts it.

## Numbers

- Three shards with 21,845 buckets each wrote 1.5 MB per partial report before compression. The total is
  fixed at 65,536 buckets, whatever the number of exchanges.
- One machine uses a bucket per stream, which by arithmetic is 20 MB of Base64 for 300,000 streams. Those
  buckets are zero when the check passes, so digests are deflated.
- In a 110 s run with a 150 MiB retention, 3 of 102,199 streams could not be compared.
