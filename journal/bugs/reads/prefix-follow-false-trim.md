# A prefix follow reported a trim although it had missed nothing

The testers of consumer groups (GR11) and of storage (ST4) found it. An expired name was used again while the client reconnected.

## Cause

A listing had no start offsets, so the client started each new name at offset 0.

## Fix

The gateway announces the start offset. At format level 2 the leader lists it, and at level 1 the gateway asks for the state of each trimmed stream.

## Tests

`PrefixFollowGapTest.nameThatIsUsedAgainDuringAReconnectStartsAfterItsExpiry`, at both levels; `groups/prefix_follow_false_trim.py` and `storage/reused_name_false_trim.py`.

## Cost

One new message, `LIST_WATCHED`. At level 1, a reconnect takes one `STAT` per trimmed stream of a prefix follow.
