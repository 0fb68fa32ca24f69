# Admission counted frames while nodes ran out of memory

## Finding

Independent testers (models) found it four times. Nodes of 200 MB or 1 GB exited under transactions of 100 streams (OV1), under
100,000 pending exchanges (OV7), under transactions of 10,000 tiny records (TX3, OV6), and behind one transaction in doubt (TX8).

## Cause

The gateway charged a frame plus 512 bytes, but stored records repeat the sender's name, and each partition and stream of a transaction
has objects at its leader. It also released the charge at each `RESEND`, while the transaction stayed live. A leader limited only its
unproposed bytes, per partition, and the count of pending writes, per stream.

## Fix

- The gateway charges the largest of the frame, the stored records and the estimated heap (`TransactionHeap`). Records and heap are separate
  pools, so it takes the maximum and not the sum: an exchange of 2 KB is charged its frame, as before. Released clients count frames, so
  the gateway scales each connection's window by the ratio of the two.
- The leaders of a loop share two `Budget`s (`LeaderMemory`): one for the heap of every attempt until it is forgotten, and one for what is not
  logged yet. Above half of the first, a stream whose first write is 800 ms old accepts no more, so an outage leaves memory for other streams.
- The gateway refuses at four times its adaptive budget, unless a connection is below its share. Timeouts and leaders' refusals shrink that budget.
- A `FINISHED` whose exceptions would take more heap than the results that they free is forwarded as a plain watermark.

## Wrong guesses

The first two changes fixed all but OV7. With 2,000 clients, the smallest window of 16 KiB kept each gateway at four times its limit, and
leaders refused instead: 28,926 times at one node in 25 s. That is the expensive place, because each refusal logs a result on three replicas. Hence the third change.

Nodes still exited. Two heap dumps of 48 MB had up to 24,000 attempts, where the budget allowed 9,000: a node had taken over all partitions and inherited their
transactions. The budget went from a quarter to a seventh of the spare heap. The dumps also had 3 MB of exceptions, one copy per client and partition. Hence the fourth change.

## Mixed overload

Three nodes ran wide transactions, exchanges, tiny records and large records together for 2 minutes, with five kills, once for each size. None exited at 300 MB with transactions of 16 MB,
or at 200 MB with 4 MB. At 200 MB with 16 MB, which is below the documented memory, two ran out of heap with 27 MB or less in use, probably for a catch-up read.

## Test

The tests of `CommitMemoryTest` fail without the fix. On real processes: `overload/wide_overload_crash_loop.py`, `exchange_overload_exit.py`,
`tiny_records_exit.py`, `commit/small_record_batches.py` and `blocked_stream_heap.py` in `testing/faults`.

## Cost

A 200 MB node leads about 5,000 live transactions, and a 2 GB node about 130,000. A transaction stays live for 0.2 to 1.5 s.
