# Did the later fixes of 0.3.1 cost speed?

The disk ledger, the memory charges, the hold for outcomes and the later changes to shedding had been timed only in the simulator. So da2b78bd and the new build ran alternately on an otherwise idle machine of 32 cores, three times each. No run had a violation.

## Three nodes, results of 100 bytes (4a61d65f)

The workload is `highest-rate.json`. Each cell has the range of all windows of 5 s.

| Offered | da2b78bd: carried; p99 | 4a61d65f: carried; p99; CPU | After the speed work: p99; CPU |
|---|---|---|---|
| 100,000/s | All; 18 to 81 ms | All; 19 to 21 ms; 31 to 39 µs | 17 to 19 ms; 34 to 40 µs |
| 230,000/s | 200,000 to 230,000; 46 to 2,982 ms | All; 27 to 43 ms; 25 to 28 µs | 24 to 31 ms; 24 to 28 µs |
| 300,000/s | 151,000 to 234,000 | All; 43 to 67 ms, and 494 in one; 23 to 26 µs | 37 to 103 ms; 23 to 25 µs |
| 380,000/s | 170,000 to 231,000 | 284,000 to 330,000 | 268,000 to 327,000 |

The last column is from another machine, so it cannot show a cost of a few percent. No larger one appears. The host withheld 40 s of CPU from the release's first run, and at most 4 s from the others.

## Twelve nodes, `quarter-peak` (899b61a4)

| Build | CPU, µs | p50, ms | Median window's p99 | Worst window's p99 |
|---|---|---|---|---|
| da2b78bd | 136, 131, 115 | 14.2, 13.2, 14.1 | 24, 23, 26 | 47, 81, 137 |
| 899b61a4 | 192, 198, 194 | 10.8, 7.9, 8.0 | 43, 14, 14 | 126, 69, 172 |

The new build spends half as much CPU again, as [it does on idle machines](../decisions/headroom.md), and has 57% of the median. Its first run had the worst p99 of all six, and its worst windows are no better than the release's. We did not trace either.

## Overload (899b61a4)

Rates are in thousands a second, from the windows with a backlog throughout.

| Build | Highest | Lowest | Lowest of highest | Reconnects |
|---|---|---|---|---|
| da2b78bd | 211, 235, 243 | 169, 182, 183 | 80, 78, 75% | 19, 38, 2 |
| 899b61a4 | 332, 393, 346 | 248, 263, 230 | 75, 67, 66% | 0, 4, 3 |
| After the speed work, on another machine | 364, 366, 349 | 268, 294, 259 | 74, 80, 74% | 3, 3, 2 |

**The floor of 75% is missed by more than before,** and the first backlog took 15 to 20 s to drain instead of 11 to 16. In each lowest window the disk's writes took 0.9 to 2.6 ms instead of 0.16 ms, because the new build writes enough to end the disk's burst. Whether the later fixes add to that is not known: the two new builds did not run side by side.
