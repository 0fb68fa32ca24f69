# Overload brought the rate to almost 0

## Finding

Both were known issues, which an independent tester (a model) confirmed. With transactions of 100 streams, 48 of 250,505 were acknowledged (K-O1).
With 4,096 partitions on three nodes, the rate stayed between 0 and 730/s for minutes (K-O2).

## Cause

Gateways admitted far more than leaders could finish before their recovery timeouts. A wide transaction was charged a twentieth of its work. The adaptive
budget shrank only on slow commits, so not at all once nothing committed, and only the fixed limit refused.

## Fix

The [changes for memory](commit-memory.md) removed both, and were not measured apart. In two runs of each case, on 4 shared cores, the worst 5 s under overload had 6,587 and 8,327
wide commits (2,190 and 2,073 with 20 in flight), and with 4,096 partitions 2,925 and 2,239 commits (4,311 and 3,648).

## Test

`CommitMemoryTest.gatewayChargesEachStreamOfAWideTransaction` and `CommitBudgetTest.smallestWindowsOfManyConnectionsDoNotExceedAShrunkenBudget` fail without those changes.
They show the admission and not the collapse, which needs real processors: `testing/faults/overload/overload_stops_commits.py`.

## Cost

`peak.json` was offered at 100,000/s for 10 s, three times each, alternately, on a host that other tenants kept busy. The median latency was 10,486, 167 and 27 ms before, and 13,566,
33 and 5,472 ms after; each followed the time that the host withheld. That noise hides any cost. No leader refused a transaction for lack of memory, and gateways refused 6 in all.
