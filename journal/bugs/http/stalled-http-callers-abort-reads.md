# Stalled HTTP callers aborted the reads of others

An independent tester (a model) found that with 20 stalled event streams of 4 MB records, up to half of the reads of another stream lost their connection.
With TLS, a small node even aborted its only reader.

## Cause

When the gateway evicted a stalled in-process connection, the bridge passed its waiting records on to the stalled socket, and the client reconnected and
fetched more. Records were charged only after they had become JSON, so the only answer to a full budget was to close whichever caller asked next.

## Fix

- A closed connection drops its waiting records, and passes on only `GOAWAY` and `CONNECTION_ERROR`. An earlier attempt dropped those too, and so lost revocations.
- A stalled client's delivery credit is withheld, so the gateway fetches nothing for it. Its pings still pass. This is in the bridge, because tests use
  the library's `setReading` to fill a gateway's buffers.
- A large record waits in the bridge, where the gateway can still discard it, until the budget has room. A record never aborts its connection.
- A caller that holds a part of the full budget, and has taken nothing for 1 s while another waits, is closed.

Charging unsent JSON to the gateway was rejected, because the gateway would then close stalled callers that are within the documented limit.

## Test and cost

`FollowTest.stalledCallerLosesItsShareOfTheBudgetToAReader` replaces a test that expected the other reader to be aborted. `InProcessConnectionTest`, `StalledCallerTest`,
`edge/stalled_callers_abort_reads.py` and `edge/https_read_of_large_records.py` cover the rest. While the budget is full, a large record waits for a second or more.

The resident size of a small node was [fixed later](../memory/small-node-exceeds-memory.md).
