# One unavailable partition stopped a node's HTTP commits

**Found by** an independent tester (a model), on real processes of 400 MB. A caller sent keyed commits for healthy streams and for a partition without a majority.
Within 20 s the node answered every commit with `OVERLOADED`, and it did so until the test ended.

**Cause.** A keyed transaction stays pending after its timeout, and [the limit for outages](../clients/outage-stops-healthy-commits.md) looked only at one client's buffer.

1. One pending line kept the charge of its whole batch, so the node's quota was full while the buffer was nearly empty.
2. A node has a client for each HTTP thread and credential, and each of them could keep half of the quota.

**Fix.** Each line releases its own charge. The node's clients also apply the limit for outages to the usage of the whole quota, whether or not they see other demand, because a refused request reaches no client.

Dividing the buffer among the threads was rejected, because the largest body would no longer fit and credentials have no fixed number. Dropping a keyed transaction at its timeout was rejected,
because a later line of its sender could then pass it.

**Tests.** `MemoryLimitTest.finishedLinesAreNotChargedWhileAnotherLineIsPending`, `PartitionOutageTest.transactionsForTheUnavailablePartitionLeaveHalfOfASharedLimit` and `clients/outage_blocks_http_commits.py`.

**Cost.** While over half of the quota is in use, commits for an unavailable partition get a retryable error before their timeout. `ClientBuilder` has one more method.
