# Quotas: gateways refuse, and the controller keeps the balance

## Problem

A model that played a new user flooded a cluster with one token. Another token's p99 rose from 20 ms to between 132 and 453 ms, and then it got `DISK_FULL`. Fair queues at the gateway have helped the latency since, but a flood still takes all spare CPU and disk.

## Where to refuse

| Option | Why not |
|---|---|
| Each partition's leader enforces 1/P of the limit | A busy inbox is one partition, and would get 1/P. Every refusal costs two messages and a logged fence, so a refused flood still loads the cluster. |
| Each gateway enforces 1/N | A tenant with one connection would get 1/N. |
| Gateways lease tokens from the controller | It is exact. But the first commit at an idle node must wait or be refused, nothing passes without a controller, and a flood spends each lease in one burst. |
| **Gateways spend a share, and report afterwards** | Chosen. No commit waits, and the debt makes the average exact. The price is a burst that can exceed one second's worth. |

Only the last was built. A node's share is half equal and half by recent use. By calculation, equal shares alone starve a busy node among more than about six light ones, and shares by use alone starve a new node behind a flood. The controller keeps two decaying sums per rate instead of a table of nodes. A report lists only the quotas that its node has used, five times a second, so 1,000 busy nodes send the controller 5,000 small messages a second. That size was not run.

In `QuotaTest`, floods through 1, 3 and 12 nodes must get 93% to 107% of the rate in a window of 6 s, after at most 2 s of burst. An uneven load at 88% of its limit must get no refusal.

## Stored bytes

Retention's index has totals by name range, but only up to the last checkpoint, which is 600 MB behind at 20 MB/s.

| Option for the rest | Why not |
|---|---|
| Checkpoint when a quota is nearly full | A tenant at its limit would force checkpoints on all partitions for ever. |
| Count bytes per stream at each append | It adds a cache miss per record on every replica, also without quotas. |
| **The leader scans its recent index at each round** | Chosen. It costs nothing without a `--max-stored`, and is exact after trims, elections and changes of the quotas. |

## Retries

A full quota never ends by waiting. A sender whose transaction was in doubt would never have learned its outcome, and a repeated idempotency key would never have got its result. Exempting such transactions would let any client bypass the quota, because the gateway cannot verify the claim. So they go to their leaders with the refusal attached, which counts only after the checks of the id and the key. Those cost a fence each, so a node forwards at most 256 a second per quota.

## What clients do

- Libraries wait, as for a full disk, because a refusal that lets a sender go on would break its order.
- A keyed transaction normally stays pending after its timeout. Under a quota it would then be written after its caller had seen `QUOTA_EXCEEDED`, so Java and Python drop it. TypeScript cannot stop a sender, and at first kept it pending, which gave one error code two meanings. It now drops the transaction with its successors; their promises are rejected before the application can make another call, so the order is kept without a stopped sender.
- A single HTTP commit gets 429 at once. My first plan did that for JSON lines too, but each repeat of a long request would spend the quota on its committed lines, and never reach the rest. So lines wait.

## Measurements

`testing/faults/edge/tenant_isolation.py`: three nodes share six cores. The flooder offers three times their highest rate, of two 500-byte records per transaction, and has 10,000 viewers on its streams. Its quota is a tenth of that highest rate. The other tenant commits 600 a second, and makes one HTTP call after another. Latencies exclude the first 15 s, in which the viewers open; errors do not. The host was shared and busy.

| Flooder | Highest rate | Committed and refused per second | The other's p99, Java | Its p99, HTTP | Its errors |
|---|---|---|---|---|---|
| No quota | 88,317 | 51,569 and 0 | 175 ms | 776 ms | 0 |
| Fails fast, so every transaction reaches a node | 73,030 | 7,288 and 211,791 | 59 ms | 78 ms | 0 |
| The same | 89,680 | 8,951 and 260,068 | 43 ms | 59 ms | 0 |
| Waits, so most stay in its buffer | 98,819 | 8,415 | 33 ms | 50 ms | 0 |

In the first run with a quota, the flooder also got up to 21 `UNAVAILABLE` errors, whose cause I did not find.

Without a quota, the main job ran at 40,000 exchanges a second on three nodes and nine cores, five times with each build in turns. The host's load varied, and the difference is within that noise.

| Build | CPU per exchange, µs | Median p99, ms |
|---|---|---|
| Before quotas | 67.7, 72.8, 72.1, 71.9, 73.0 | 28, 27, 31, 55, 40 |
| With them | 76.6, 77.9, 69.2, 72.7, 68.9 | 22, 24, 19, 27, 50 |

700 seeds with changing quotas on the main workload had 186,000 refusals and 16,500 forwarded ones, and no wrong answer. One timed out, with a follower that tiny limits had saturated.
