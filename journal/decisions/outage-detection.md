# An outage lasts while its probe is in flight

## Problem

`PartitionOutageTest` failed once, at 139897e8, because the client never dropped a transaction for an unavailable partition. The trace showed two things.

1. The gateway had lost the first retry with the leader's session, and answered it with `RESEND` only after 3 s. The client's outage so began 3 s late, and the test's one healthy commit came
   0.9 s into it, where answers do not yet count as other demand. With no later demand, keeping the buffer was right. The test now commits 2 s later.
2. The client had also forgotten the outage in between, because its only waiting sender was in flight as a probe when the timer found the queue empty. The timer runs every 16 to 32 ms.
   So one sender with a longer round trip never reached the 5 s after which it leaves half of the buffer, and starved the client's other senders until its timeouts. Both clients had this bug.

## Decision

A cause's queue remembers the chain that it released last, and ends only when that chain has got past the cause or is empty. A count of the probes in flight was rejected, because a chain can
become empty at a timeout without any answer.

Our first version kept the queue and still failed the new test: the check of the buffer ran while the probe was in flight, found no waiting chain, and consumed the flag of other demand. The probe now counts as waiting.

`ClientOutageTest` and `test_detects_an_outage_while_its_only_probe_is_in_flight` use a round trip of 100 ms, and fail without the change.
