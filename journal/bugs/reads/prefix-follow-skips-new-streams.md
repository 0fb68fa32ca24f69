# A prefix follow skipped the records of new streams

The tester of leads found two ways. From `tail` during an outage, it skipped up to 648 of 3,000 records (LD1). From a time, it missed the trims of up to 50 of 50 new streams, without any fault (LD2).

## Cause

The client took every listed name before the first `caught up` for an old stream, and an outage withholds that event. It also let the follow of a new stream resolve a time, which was after the trim.

## Fix

The gateway says which names are initial, and every other stream starts at its start offset. See [the decision](../../decisions/watch-states-starts.md).

## Tests

`PrefixFollowGapTest`, the simulator's `PrefixWorkload`, `leads/tail_prefix_follow_skips_new_streams.py` and `leads/time_prefix_follow_hides_trim.py`.

## Cost

A partition that answers over 0.5 s late is listed twice.
