# Delivery after a kill, a pause and the loss of a majority

This compares 16edd76e with release 0.3.0 (da2b78bd). That commit still has 3d8809bb, which 218582d4 reverted, and lacks 5e3e0a2a. Delivery after a kill and the containment of a lost majority are no worse than in the release. **Delivery after a pause is slightly worse:** the median of the worst delivery is 688 against 643 ms, and the p99 of that window was higher in all three runs. No run had a violation, an error or an unfinished exchange.

## Method

One otherwise idle machine with 32 cores (AMD EPYC) ran both commits alternately, three times each, with default settings and no discarded run. Each turn ran these two commands:

```sh
bin/bench-main-job 3 --workload workloads/kill-and-pause.json --reread 3s
bin/bench-main-job 12 --workload workloads/majority-loss.json --reread 3s
```

A window lasts 5 s. Steal time was at most 0.05 s per window with three nodes, and 0.86 s with twelve. The host was busiest in the release's first run. `majority-silence.json` was not run.

## A kill and a pause (T7)

Three nodes carry 65,000 exchanges a second, and write 53 to 134 MB/s. The busiest node is killed at 27 s, and the busiest one is paused at 57 s, each for 5 s. Times are in ms, for the window of the fault.

| Commit | Run | Kill: worst | Kill: p99 | Pause: worst | Pause: p99 | Pause: within 100 ms, % | Worst in other windows | CPU per exchange, µs |
|---|---|---|---|---|---|---|---|---|
| da2b78bd | 1 | 367 | 219 | 643 | 500 | 88.1 | 119 | 54.2 |
| da2b78bd | 2 | 385 | 198 | 586 | 457 | 90.0 | 110 | 48.6 |
| da2b78bd | 3 | 228 | 132 | 664 | 494 | 88.2 | 101 | 48.0 |
| da2b78bd | **Median** | **367** | 198 | **643** | 494 | 88.2 | 110 | 48.6 |
| 16edd76e | 1 | 256 | 153 | 926 | 598 | 80.7 | 97 | 52.8 |
| 16edd76e | 2 | 268 | 140 | 647 | 504 | 88.8 | 77 | 45.2 |
| 16edd76e | 3 | 270 | 138 | 688 | 549 | 86.9 | 79 | 47.4 |
| 16edd76e | **Median** | **268** | 140 | **688** | 549 | 86.9 | 79 | 47.4 |

After a kill, the median is lower but inside the release's range, and every run misses the target of 250 ms. After a pause, the median is 7% higher and just above the release's range. All runs are below the 1.1 s that was recorded for the release earlier, and two of three meet the target of 800 ms.

The cause was not isolated. One guess is the smaller commit windows (998945f3 and 8f5156a5), which could drain the backlog of a pause more slowly.

## A replica set without a majority (T20)

Twelve nodes are offered 21,000 exchanges a second, and two nodes of one replica set are killed from 50 to 80 s. The table has the percentage of unaffected exchanges within 100 ms, by the window's start. It was 100 before the fault in every run. The backlog drains from 80 s on, with disk writes of up to 791 MB/s.

| Commit | Run | 50 s | 55 s | 60 s | 65 s | 70 s | 75 s | 80 s | 85 s | 90 s | Aborts | CPU per exchange, µs |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| da2b78bd | 1 | 97.69 | 98.88 | 98.64 | 98.39 | 97.90 | 97.75 | 96.59 | 96.58 | 98.45 | 3,674 | 362 |
| da2b78bd | 2 | 91.96 | 90.98 | 88.03 | 86.01 | 82.69 | 81.09 | 75.02 | 91.66 | 99.29 | 27,302 | 363 |
| da2b78bd | 3 | 97.45 | 98.81 | 98.53 | 98.34 | 97.66 | 97.28 | 94.34 | 96.69 | 100 | 4,370 | 319 |
| 16edd76e | 1 | 97.92 | 99.14 | 98.96 | 98.70 | 98.50 | 98.38 | 96.79 | 96.96 | 98.58 | 3,134 | 414 |
| 16edd76e | 2 | 97.79 | 98.98 | 98.80 | 98.52 | 97.98 | 97.85 | 97.25 | 96.22 | 99.66 | 3,276 | 386 |
| 16edd76e | 3 | 97.81 | 98.96 | 98.71 | 98.46 | 97.88 | 97.56 | 92.55 | 95.53 | 100 | 3,536 | 369 |

The lowest window of the outage has a median of 97.8% against 97.3%, and that of the drain 96.2% against 94.3%. The floor holds, and the target of 99.9% is not reached. CPU per exchange is 7% higher at the median. The release's second run was not investigated, and three runs cannot show that such a run is no longer possible.
