# Silent connections made `/live` fail

## Finding

The tester of recoveries (RC4) held more TCP connections than the limit, without a credential. The node closed every new one, so the chart would have restarted it. Commits of one token that waited for a quota had a similar effect.

## Cause

A connection could be replaced only after a complete request, and running requests could take all connections.

## Fix

Every connection can be replaced, except during a call whose credential was accepted. Such calls leave 16 connections free, and one token gets at most 7/8 of them.

## Test

`MemoryLimitTest.probeIsAnsweredBesideUnfinishedRequests`. On real processes: `recovery/connections_fail_live_probe.py`.

## Cost

A request takes two more short locks. At the limit, it gets 503 instead of a closed connection.
