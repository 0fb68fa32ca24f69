# Repeats of a batch under a rate quota never finished

The tester of the clients found it. A batch of 1,000 lines needed 10 s under its quota, and had a timeout of 3 s. Eight repeats did not finish it.

## Cause

The gateway charges a transaction before it knows the result. Each repeat spent its whole timeout, at the quota's rate, on the lines that had committed.

## Fix

The gateway refunds the charge at the result `DUPLICATE`. The case now stores 406, 741 and 1,000 lines in its first three requests. Only this option was built.

| Option | Verdict |
|---|---|
| Restart the timeout at each result | HTTP callers rely on it as a deadline, and their proxies have their own. |
| Forward every refused transaction with a key to its leaders, as under a full `--max-stored` | Each refused new line would cost a logged fence, and take the allowance that retransmissions need. |
| Refund without a limit | A tenant could load the cluster with duplicates at any rate. |
| **Refund up to 4,096 duplicates or 16 MiB a second, for each node and quota** | The largest batch passes in under 3 s. |

## Tests

`QuotaTest.repeatedBatchSpendsTheRateOnlyOnItsNewTransactions` and `clients/http_batch_repeat_never_finishes.py`.

## Cost

A tenant can send that many duplicates beside its quota. The gateway keeps the charges of a keyed transaction under a quota until its result. A repeat whose timeout is shorter than its duplicates take still cannot finish.
