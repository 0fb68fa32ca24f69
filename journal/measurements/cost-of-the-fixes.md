# What the fixes of 0.2.0 cost in speed

Commits 8fe76806 and 622194a0 ran alternately on an otherwise idle machine of 32 cores: 3 nodes on 12 cores, and the load on the others. No run had a violation or an unfinished exchange.

| Workload | Measure | 8fe76806 | 622194a0 |
|---|---|---|---|
| `peak`, 100,000/s for 15 s | Committed per second | 100,034; 98,825; 98,428 | 97,381; 97,927; 100,026 |
| | Delivery p50 (ms) | 16.8; 17.2; 16.8 | 17.9; 17.3; 17.4 |
| | Delivery p99 (ms) | 27; 223; 367 | 532; 412; 28 |
| | Exchanges per server CPU-second | 18,678; 19,345; 19,772 | 16,920; 18,270; 17,718 |
| `failover`, 50,000/s | Delivery p50 (ms) | 16.1; 15.9; 15.4 | 17.2; 16.9; 17.0 |
| | Delivery p99 (ms) | 659; 172; 557 | 1,171; 1,516; 401 |
| | Slowest delivery (ms) | 1,458; 1,016; 1,294 | 2,130; 2,343; 1,196 |
| | Exchanges per server CPU-second | 11,531; 12,226; 12,085 | 10,048; 10,126; 11,387 |

By the medians, a CPU-second does 8% less in `peak` and 16% less in `failover`. Both builds had slow periods in two of three `peak` runs. We did not attribute the costs to single fixes, or tune them.
One likely part of the slower failover is that each resumed follow now needs a linearizable read.
