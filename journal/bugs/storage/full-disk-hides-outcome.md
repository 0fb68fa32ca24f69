# A full disk hid the outcome of a committed transaction

An independent tester (a model) found it. A result was lost, and a disk then became nearly full. The gateway refused every retransmission with `DISK_FULL`, in the
leader's place, so the client never learned that the transaction had committed.

## Fix

The gateway forwards a sequence that may have an outcome: one submitted before this connection began, or one up to the last that it has answered with `RESEND`. A leader
that knows the sequence answers without writing. Otherwise it logs one fence, and the client goes on with a new sequence, which the gateway refuses as before.

A flag in the frame would be exact, but released clients do not send it. Forwarding every old transmission would let retrying clients log fences without end.

## Tests

`DiskReserveTest.lostResultIsRepeatedWhileTheDiskIsFull` and `answers/full_disk_hides_outcome.py`.
