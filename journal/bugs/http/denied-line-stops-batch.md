# A denied line stopped its sender's later lines for good

The tester of the clients and connectors (CN2) found it. After one line with `PERMISSION_DENIED`, seven valid lines got the retryable `ABORTED` at every repeat.

## Cause

A keyed transaction that is denied has an unknown outcome, because its key was not checked. A series stopped at every unknown outcome, and every HTTP line has a key and a series.

## Fix

A denial that no transmission of this submission can have preceded stops no series, in Java and Python. The denial of a retransmission still does.

## Tests

`ClientCommitTest.continuesASeriesAfterADeniedKeyedTransaction` and `test_commits.py`; `clients/http_batch_stops_at_permission_denied.py`.

## Cost

None.
