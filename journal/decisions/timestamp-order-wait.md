# What the wait for timestamp order costs

## Problem

A committed record is published only once no undecided transaction on its stream has a lower proposal
([commit-protocol.md](commit-protocol.md)). Order of arrival would never wait, but two streams could then disagree about the
transactions that they share. The price had not been measured.

## Method

A temporary probe on each leader took the time from applying a transaction's decision to publishing its record, for one
transaction in four. Streams were classed by their length after 10 to 15 s: *hot* above 3,000 records, *warm* above 200. All runs
are at 50,000/s on three nodes of a shared machine. Ranges are over three runs, at different commits.

| Workload | Streams | Share of records | Mean wait | Waited over 1 ms | Longest |
|---|---|---|---|---|---|
| `failover`, before its faults | Hot | 6% | 0.8-1.3 ms | 20-27% | 29-35 ms |
| | Warm | 9% | 0.11-0.15 ms | 3% | 20-27 ms |
| | Others | 85% | Under 0.01 ms | 0.1% or less | 12-15 ms |
| The second after a kill | Hot | 7% | 26-43 ms | 55-72% | 336-462 ms |
| | Warm | 9% | 7-14 ms | 19-30% | 331-446 ms |
| | Others | 84% | 0.1-0.3 ms | Under 1% | 160-333 ms |
| `hot-inbox`, one run | Hot: one stream with 25,000 results/s, and the busiest senders | 46% | 4.4 ms | 51% | 49 ms |

## Conclusions

- In normal running the wait is about 1 ms of a 22 ms delivery for streams with hundreds of records a second, and 4 ms of 30 for the
  hot streams of `hot-inbox`. A record waits for the slowest of the transactions just before it, so a busy stream's median moves
  towards the tail of the commit latency.
- In a failover a hot stream always has a transaction in doubt, so it stops until the lost partitions have leaders, also when its own
  leader survives. The mean hides this, because few transactions are decided during the outage. The longest wait is about the
  outage, which the records of the lost partitions wait for anyway, so the order widens a failover and does not lengthen it.

The rule stays. The wait was not measured during a leader's pause, and no run removed the rule to compare delivery latencies.
