# A `stat` of several pages started again after a reconnect

`IdleExpiryTest.laterPageOfAStatHasTheValuesOfAStreamThatHasExpiredSince` found it, once an unrelated change had moved its reconnect to another loop. No answer was wrong.

## Cause

A gateway accepted a snapshot's timestamp only if the same loop had seen one as high. The first guess, that the expired stream's cursors had left memory, was wrong.

## Fix

It also accepts a timestamp up to cluster time, to which every leader raises its clock anyway.

## Tests

That test, unchanged.

## Cost

None.
