# A few large transactions exhausted direct memory

## Finding

An independent tester (a model) found it. One transaction of 16 MB from each of eight gateways stopped a leader of 300 MB and its successor (OV4).
Six clients with such transactions stopped three nodes of 200 or 300 MB (OV5, K-A11).

## Cause

Each session reassembled a message outside any budget, and returned its credit at once. A leader then copied the records into an entry, and once more
for each follower. Nothing limited the sum of these copies.

## Fix

- A message above the receiver's lane window sends its header and waits for a `GRANT`. `ReassemblyBudget` grants in order of arrival. The window
  is 1/128 of the heap, so a 2 GB node pays that round trip only above 5 MB.
- The node's unsent messages of that size share a second budget. Entries and catch-up reads wait for it, and gateways refuse.
- A large payload is retained instead of copied, and its buffers are allocated at their final size.

No wait can form a cycle: a granted message needs only its socket. A tunnel's packets do travel in another session's commit lane, which may
wait for a grant, so relayed sessions have their own budget.

## Failed attempt

At first a catch-up batch waited for the second budget after it had been read. A follower that waited fell out of the log's buffer, two batches
of 16 MB sat in a heap of 50 MB, and a node exited in 1 of 2 runs. A read now reserves that budget before it starts.

## Test

`LargeTransactionMemoryTest.leaderReceivesAndReplicatesOneAtATime` measures 48 MB without the fix, and allows 28 MB. The class's other test guards the
new wait against a silent sender. On real processes: `testing/faults/overload/large_fan_in_exit.py` and `large_transactions_exit.py`.

## Cost

A new frame between nodes, and one round trip per large message. A node of 200 MB sends one message of 16 MB at a time and receives one at a time,
so a slow link also delays its other large messages.
