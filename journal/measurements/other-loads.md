# Away from the tuned point

`peak` is one shape of traffic, and the Java client one interface. Each of the others was timed to find the worst gap.

## Workloads

One run each of c62ddae, on an otherwise idle machine, with the scored phase shortened to 10 s and a profiler on one node.
The rates are each file's own, and are not limits. No run had a violation.

| Workload | Exchanges/s | Payload MB/s | Delivery p50, p99 (ms) | Worst window's p99 | Server cores |
|---|---|---|---|---|---|
| `bursts` | 50,000 | 106 | 25, 45 | 49 | 4.1 |
| `stream-churn` | 50,000 | 106 | 25, 51 | 57 | 4.3 |
| `heavy-tailed-sizes` | 40,000 | 128 | 24, 36 | 37 | 4.0 |
| `wide-transactions` (130,000 records/s) | 2,000 | 66 | 26, 37 | 41 | 3.6 |
| `mebibyte-records` | 120 | 126 | 11, 28 | 30 | 2.0 |

Only churn is above 50 ms, and its profile has no single cause: no method that opens or closes follows has more than 0.5%.

The same at 23f7e17, without a profiler, and the loads of the other goals. One run each on an idle machine with 32 cores, none with a violation.

| Workload, scored seconds | Exchanges/s | Delivery p50, p99 (ms) | p99 of each window |
|---|---|---|---|
| `small-records`, 10 | 100,000 | 24, 34 | 35, 33 |
| `mebibyte-records`, 10 | 121 | 11, 25 | 21, 25 |
| `heavy-tailed-sizes`, 10 | 40,000 | 22, 36 | 37, 36 |
| `wide-transactions`, 10 | 2,000 | 25, 35 | 37, 34 |
| `bursts`, 10 | 50,000 | 22, 33 | 33, 33 |
| `stream-churn`, 10 | 50,000 | 22, 43 | 43, 41 |
| `idle`, 10 | 50 | 2.8, 6.3 | 5, 7 |
| `hot-inbox`, 15 | 67,400 of 70,000 | 34, 2,277 | 65, 72, 2,589 |
| `hot-inbox`, 15 | 95,200 of 100,000 | 52, 3,686 | 987, 3,588, 3,801 |
| `stalled-followers`, 30 | 75,000 | 27, 202 | 47, 42, 35, 58, 241, 213 |
| `stalled-followers-control`, 30 | 75,000 | 23, 35 | 34, 40, 33, 33, 32, 31 |
| `peak-keyed` with 100 million keys stored, 20 | 70,000 | 25, 49 | 55, 54, 34, 40 |
| The same | 87,100 of 100,000 | 42, 5,571 | 135, 72, 2,966, 6,291 |

- This machine's disk slowed down under long loads: a write took 9 ms in the last window of the last row. Its latency was not kept for the other rows. So it is
  open whether the disk or the product caused the late windows of `hot-inbox` and `stalled-followers`. The latter are far worse than the 61 ms of 809b1d5, and
  fall in the replay, whose reads have become more parallel since.
- The keyed runs began while the nodes were probably still [verifying](../decisions/scrub.md) their 5 GB stores, which may have cost their first windows.
- **Overload.** Of 300,000/s offered for 20 s, the windows acknowledged 152,000, 152,000, 80,000 and 77,000/s. The largest node stayed at 2,486 to 2,490 MiB.
- **Cold replay.** After `bursts`, `--reread 8s` read and checked 915,672 records of random streams, 114,000/s.

## Interfaces

`bin/time-interfaces`, one run on 3 new nodes, with other jobs on the machine. Times are in ms, and a command's includes
its start. The clients of the HTTP rows are Python's `http.client`.

| Records | 1 of 100 B | 100,000 of 100 B | The same in 40,000 streams | 30,000 of 2 KiB | 100 of 1 MiB |
|---|---|---|---|---|---|
| `commit` | 575 | 1,372 | 1,344 | 1,210 | 1,380 |
| `read` | 630 | 799 | 1,388 | 1,231 | 938 |
| `read --json` | 622 | 1,056 | 1,686 | 1,511 | 846 |
| `follow --max-records`, before the fix | 1,846 | 2,048 | 2,308 | 2,204 | 2,317 |
| HTTP commit | 334 (the node's first request) | 1,282 | 776 | 656 | 901 |
| HTTP read | 37 | 435 | 1,257 | 613 | 618 |
| HTTP follow (events) | 19 | 919 | | | 414 |
| Python commit | 14 | 2,623 | 2,494 | 1,305 | 385 |
| Python read | 20 | 870 | 2,463 | 649 | 105 |
| Python follow | 5 | 884 | 1,066 | 343 | 115 |

**The worst gap was `follow`, by 1.3 s whatever the input.** Timestamps on its output and on the class loading log showed
two waits after the last record had arrived:

- The client's `close` waited its full second for the handlers to learn of the close. They run on the command's thread,
  which was the one waiting. That thread now runs them while another closes the client.
- The JVM waits 300 ms at exit for a thread in native code, here the `poll` that watches for a closed pipe. It now returns every 50 ms.

After the fix `follow` took 0.77 to 0.91 s for one record and `read` 0.84 to 0.97 s, in three alternating runs on a busier machine.
What remains is a command's start, about 0.55 s ([launcher.md](../decisions/launcher.md)), and Python's 25 µs per commit.

The same at 23f7e17, in one run while another cluster used 10 of the 32 cores. Server-sent events follow only one stream.

| Records | 1 of 100 B | 100,000 of 100 B | The same in 40,000 streams | 30,000 of 2 KiB | 100 of 1 MiB |
|---|---|---|---|---|---|
| `commit` | 793 | 1,623 | 1,661 | 1,379 | 1,471 |
| `read` | 802 | 1,226 | 1,747 | 1,537 | 1,257 |
| `read --json` | 694 | 1,359 | 1,851 | 1,694 | 1,175 |
| `follow` | 740 | 1,142 | 1,269 | 1,149 | 1,289 |
| HTTP commit | 229 | 1,255 | 832 | 721 | 1,183 |
| HTTP read | 34 | 595 | 1,309 | 641 | 688 |
| SSE follow | 18 | 1,356 |  |  | 576 |
| WebSocket follow | 28 | 447 | 498 | 273 | 465 |
| Python commit | 20 | 3,425 | 3,724 | 1,268 | 378 |
| Python read | 23 | 1,063 | 4,238 | 623 | 348 |
| Python follow | 5 | 1,049 | 2,057 | 192 | 356 |

`follow` now ends as fast as `read`. The widest gap left is Python's read of 40,000 streams, at 2.4 times the command's; it was
1.8 times above, and was not investigated.
