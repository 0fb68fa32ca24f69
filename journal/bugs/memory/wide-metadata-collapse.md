# The rate of wide transactions with metadata collapsed

The tester of limits (LI6) found it. Each transaction set 4,090 bytes of metadata on 1,024 streams, on three nodes of 1 GB. One client committed about 3 a second, and 48 clients 0.2.

## Cause

The suspected cause was the cost of a refusal, and it was not the main one. The counters showed about 7,000 refusals by leaders on each node, against 600 by gateways. Such a transaction takes 17 MB of the leaders' budgets, and needs all of its leaders to admit it. The gateways admitted far more than the leaders hold, so each leader filled up with parts of other transactions than its peers. An aborted part keeps its memory until it is forgotten, and a retry took that at once.

## Fix

After a leader has refused a large transaction, the gateway's loop backs off. Each row includes the earlier ones, except that the last drops the limit of the second. The machine was saturated by other work.

| Change | One client | 48 clients |
|---|---|---|
| A large frame is refused before it is parsed, metadata is validated faster, and it counts for the bulk lane. | 2.5 and 3.0/s | 0.15 and 0.15/s |
| Only one large transaction may exceed a loop's budget. | 3.3/s | 0.17/s |
| None is admitted for 1 s after a leader's refusal. | 3.1/s | 1.7/s |
| The excess is forbidden only for 10 s after such a refusal. | 2.6, 3.3 and 3.0/s | 1.1, 1.7 and 1.5/s |

The permanent limit was dropped, because it also applied to large records, which had 254 refusals with it.

## Tests

`CommitBudgetTest.onlyLargeTransactionsBackOffAfterALeaderHasRefusedOne` and `limits/metadata_overload_stalls.py`. The check before parsing has no test of its own.

## Cost

The backoff also delays other clients' large transactions on that loop. The rate with 48 clients is still half of one client's, small commits beside it took up to 5.3 s, and in one of three runs a node briefly lost its cluster.
