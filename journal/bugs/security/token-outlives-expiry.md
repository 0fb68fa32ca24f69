# A token worked after its expiry while cluster time was behind

The tester of the operator's tools (OP4) found it, and KN25 had named it. A lifetime ended while the cluster was stopped. After a start eight days later, or with one of only two running clocks an hour behind, the token wrote and read in all 14 or 15 attempts.

## Cause

Cluster time is deliberately late when in doubt, which is the safe direction for records and keys. Tokens used the same time, and for them late is the unsafe direction.

## Fix

`ClusterClock` already computed the lowest time that a majority of the wall clocks has not passed. It now gives that bound to the tokens. A token whose expiry lies between cluster time and the bound gets the retryable `UNAVAILABLE`, and so does every token with a lifetime until the node has a bound. Only cluster time makes the refusal final, so one clock that is ahead cannot end a token. A token is not created if it would be refused at once.

Stepping cluster time by more than seven days would have fixed only the first form, and would let wrong clocks move the timestamps by years. The bound has a tolerance of 1 s, because otherwise the samples' round trip would turn some ordinary expiries into `UNAVAILABLE` first.

## Tests

`TokenExpiryTest.tokenIsRefusedWhileClusterTimeIsBehindAfterALongDowntime` and `tokenIsRefusedWhileTheOnlyTwoClocksDisagree`; `operator/token_outlives_expiry.py`.

## Cost

A restarted node refuses tokens with a lifetime until it has probed a majority of the members, at one member per 30 ms. With a bare majority running, one clock that is ahead makes it refuse them early. Neither was measured.
