# A discarded torn batch returned two starts later

## How it showed

An independent tester (a model) combined a torn write, a missing empty segment and two kills. The torn batch replaced 94 of 100 acknowledged records.

## Cause

The manifest had only the last generation's start, and every older generation was valid below it. A recovery that skipped to the end of a missing
segment moved that start past torn frames which nothing had overwritten.

## Fix

The manifest keeps the start of every generation, as a fence for older ones.

Zeroing the tail was rejected, because a torn batch has no known end, so each start would write up to two segments. Requiring ascending generations
within one scan was rejected, because a replay can begin after the last frame of the newer generation.

## Tests

`LogDamageTest.discardedTailStaysInvalidAfterARecoveryHasSkippedOverIt` fails without the fix. The script is `testing/faults/recovery/discarded_tail_returns.py`.

## Cost and limits

The manifest grows by 12 bytes per fence. Its block holds 336, and the oldest is dropped after that.

## Failures and wrong guesses

The first version kept a fence only if the recovery met damage. But a lost write can expose the torn frames in a range that no recovery reads.
