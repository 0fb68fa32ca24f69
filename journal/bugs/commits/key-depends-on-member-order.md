# A key depended on the order of JSON members

An independent tester (a model) found it. The same JSON value with sorted members got `KEY_MISMATCH` instead of a duplicate.

## Cause

A frame lists its streams in order of first use, and the digest covered that order. It therefore mattered whether the cursors or
the appends came first, in the clients' builders too.

## Fix

The gateway sorts the streams of a transaction with cursors by name for the digest, and the key stores its offsets in that order.
`KeyLayout` maps them to the order of each repeat. A stored key also matches the digest in the frame's order, which earlier
releases stored.

## Tests

`IdempotencyKeyTest.repeatMatchesWhetherCursorsOrAppendsComeFirst`; `answers/key_depends_on_member_order.py`. `DataFormatTest`
repeats keys of earlier formats that have a cursor and unsorted streams.

## Cost

The logged key of such a transaction has a second digest and its layout (data format 5).

## Limits and wrong guesses

Changing the order in the JSON parser would have been smaller, but keys that are already stored would have stopped matching, and
the builders would have kept the fault. A key from before the upgrade matches only a repeat in its own order, as it did then.
