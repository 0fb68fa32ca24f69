# A keyed transaction that left the submission buffer could not be retried

**Found by** an independent tester (a model), on real processes. A partition was unavailable for 12 s while 40 MB waited for it. The Java and the Python client each failed 67 of 400 keyed
transactions with a retryable `UNAVAILABLE`, as intended. On the healthy cluster, the same 67 objects failed again at once. Without keys, all committed on the retry.

**Cause.** A keyed transaction's failure has an unknown outcome, and after one the object started again only for `EXPIRED` and `PERMISSION_DENIED`.
[The limit for outages](outage-stops-healthy-commits.md) added a third such error, which every later call then repeated.

**Fix.** A keyed object also starts again after any retryable error. Its key prevents a second copy, and it keeps the time of its first call for the check of the key window.
Reporting a known failure was rejected, because an earlier run of the application may have committed that key.

**Tests.** `PartitionOutageTest.keyedTransactionThatLeftTheSubmissionBufferCommitsOnARetry`, `test_retries_a_keyed_transaction_that_left_the_buffer` and `clients/keyed_retry_after_outage.py`.

**Cost.** None.
