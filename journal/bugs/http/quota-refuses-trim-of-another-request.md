# A full quota refused HTTP trims behind another request's lines

The tester of the operator's tools (OP5) found it. While JSON lines waited for a full `--max-stored`, all 10 trims and all 10 cursor changes of their stream got 429, with the advice to trim.

## Cause

All requests with one credential share a client, and so all transactions of one sender shared one chain. A single commit failed with that chain's last error without being sent.

## Fix

A request's series takes a chain of its own if the sender's chain waits for a quota. The report suggested a chain for every request. That would give up the order that separate requests usually keep after a 504, and the client's avoidance of conflicts between them, so they still share the chain otherwise.

## Tests

`QuotaTest.trimOfAnIndependentSeriesPassesLinesThatWaitForTheQuota`; `operator/quota_refuses_http_trim.py`.

## Cost

A trim that is queued just before the first refusal of the lines still gets one retryable 429.
