# A prefix follow that is still opening can miss a trim

This bug is open. The simulator found it on commit 6287e00f, in seeds 700160 and 700209 of 700001 to 701000. No other seed of those failed.

## How it showed

In seed 700160, a follow from the tail began at 2.9 s, and opened only at 22.5 s, after about 70 watches. A stream got its first record at 12.1 s, which was trimmed at once. At 13.9 s the gateway announced the stream as initial, with the next offset 1. The follow started there, and never reported `OFFSET_TRIMMED`. It skipped no record that still existed. Seed 700209 fails the same assertion, and was not traced.

## Cause, from reading

The initial streams are listed at the follow's start timestamp. If a later record has been trimmed and its index entry is gone, `EndOffsetSearch` cannot tell on which side of that timestamp it was, and returns the first offset. An ordinary listing fails in that case, but a watch accepts the entry.

## A possible fix

The watch could announce the first offset as of that timestamp, which the leader's history has for 30 s. That would report some trims of records from before the start, so it needs a way to say that a gap is only possible. Nothing was built, and there is no test beside the seeds.
