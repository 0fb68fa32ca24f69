# A prefix follow that is still opening misses a trim

The simulator found this on commit 6287e00f, in seeds 700160 and 700209 of 700001 to 701000.

**How it showed.** In seed 700160, a follow from the tail began at 2.9 s, and opened only at 22.5 s. A stream got its first record at 12.1 s, which was trimmed at once. At 13.9 s the gateway announced the stream as initial, with the next offset 1. The follow started there, and never reported `OFFSET_TRIMMED`.

**Cause.** The initial streams are listed at the follow's start timestamp. Once the cleaner has dropped a trimmed record's index entry, `EndOffsetSearch` returns the first offset. The listing corrected that only if the leader's history had the trim, which it lacks after an election or 30 s. An ordinary listing fails then, but a watch accepts the entry.

**Fix.** The stream's row has the timestamp of its last trimmed record. If that is above the listing's timestamp, the entry ends before that record's transaction, whatever the history has.

**A wrong guess.** We expected to need a way to report a gap as only possible. But a stream is sorted by timestamp, so its last trimmed record decides whether any trimmed record is later than the start.

**Test.** `PrefixFollowGapTest.trimBeforeALateOpeningIsReportedOnlyForALaterRecord` fails without the fix. Both seeds pass on 6287e00f with it.

**Cost.** None. The search already read that row.
