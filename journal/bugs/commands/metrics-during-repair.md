# `/metrics` answered 500 during a repair

An independent tester (a model) scraped a node while it repaired its store.

**Cause.** The loops are stopped then, and the timeout of the sample was no known error.

**Fix.** It is 503 `UNAVAILABLE`.

**Test.** `MetricsTest`. The script is `testing/faults/leads/metrics_during_repair.py`.
