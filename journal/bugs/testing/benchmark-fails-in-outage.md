# The soak failed, because its clients gave up exchanges in an outage

**Found by** the soak. After a kill of all nodes in its 14th minute, about 16,000 exchanges stayed pending. The first guess was a hang, but a heap histogram showed only 600 pending commits.

**Cause.** [The limit for outages](../clients/outage-stops-healthy-commits.md) fails the newest waiting transactions with a retryable `UNAVAILABLE`. The benchmark
sets a timeout of one day, and relied on getting no error before it. Any program that does the same is affected, and the changelog had no upgrade step for it.

**Options.**

| Option | Verdict |
|---|---|
| Undo the limit | One partition without a majority again stops all commits of every busy client. That is worse than a retryable error, which the guarantees allow. |
| Exempt long timeouts | The same stop returns for those clients, and for the HTTP server, which itself waits for timed-out commits. |
| Let the benchmark retry | A retry follows its sender's later transactions, so the check of the sender's order would have to exempt it. |
| Let the benchmark bound its own unfinished exchanges | Chosen. The limit is the size that its buffer had, and no check changes. |

**Fix.** `TandemDriverClient` counts its unfinished bytes, and keeps them to a third of its client's buffer. The changelog gives other programs the same step.
This replaces a part of the test, and does not change the product.

**Test.** `testing/faults/fleet/benchmark_fails_in_outage.py` had 19,371 unfinished exchanges before the change, and none after it. There is no unit test.

**Review.** The first version left the client's buffer unlimited. An independent tester (a model) objected that this would hide a leak in its accounting, and accepted the change with the factor of three.

**Cost.** The benchmark and the soak no longer reach the limit for outages, unless one exchange exceeds half of their own limit. `PartitionOutageTest` and its fault cases cover it.
