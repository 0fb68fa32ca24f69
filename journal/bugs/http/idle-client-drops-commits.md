# A node gave up a timed-out commit when its caller fell silent

The tester of the clients found it. A commit got 504 in an outage of 28 s, and was never stored, although the guide says that the node goes on trying it.

## Cause

The node closed a credential's shared client after 10 to 20 s without a request, whatever that client still held.

## Fix

`CommitCharge` already follows each transaction until its end, and now counts it for its client. A client with such a transaction is not idle.

If all shared clients are taken and none is idle, the node still closes the one whose last request is oldest. Refusing the new credential instead would let one partition's outage stop the commits of callers that do not use it.

## Tests

`ClientPoolTest`, `CommitChargeTest` and `clients/http_timed_out_commit_is_dropped.py`.

## Cost

Timed-out commits hold their part of the commit budget until the outage ends. Above half of that budget, the newest still fail.
