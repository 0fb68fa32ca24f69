# One unavailable partition stopped a client's other commits

## Finding

It was a known issue (K-B7), which an independent tester (a model) staged (K-R1). While one partition had no majority, only 1,013 of a client's
3,000 exchanges between healthy streams committed. The second cause below was found by reading the code.

## Cause

1. Refused transactions waited in the submission buffer until their timeout, and filled it.
2. Transactions that queued in a healthy stream behind one in doubt kept the client's window and the gateway's budget for 3 s. The client then sent them
   again ahead of new ones, ten times before it paced them.

## Fix

1. After a partition has been unavailable for 5 s, both clients fail the newest unsent transactions for it beyond half of the buffer. They do so only if another commit
   has been answered or has found the buffer full. Otherwise a lone producer that uses backpressure would get errors where it now waits.
2. If a stream has waited 800 ms for a partition without a leader, its leader refuses new transactions as `UNAVAILABLE` and names that partition, so they wait like
   the first kind. It answers the repetition of a queued one with `RESEND` at once. `REFUSED` would pace the client sooner, but a client takes
   that for proof of an abort unless it has retransmitted, and `RESEND` is always safe.

Not counting slow transactions at the gateway was rejected: in an overload all are slow, so it would admit more just then.

## Test

Two tests of `PartitionOutageTest` fail without the fix, and the third guards the lone producer. For Python it is
`test_leaves_half_of_the_buffer_to_available_partitions`. On real processes: `testing/faults/earlier/partition_outage.py`.

## Cost

Some commits fail with a retryable error before their timeout. A client can still stall for the first 5 s of an outage, and released clients keep the first cause.
