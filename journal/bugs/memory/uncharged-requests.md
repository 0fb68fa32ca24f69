# Several requests held more heap than they were charged

`CallerMemoryTest` found them in its first runs. It floods a gateway with 8,000 frames of one type while the leader is silent or its store is blocked. It then measures the objects that each node can reach, and compares them with the pool's counter. It also fails for a new frame type without a flood.

## Causes and fixes

The nodes have budgets for a heap of 32 MiB.

| Request | Cause | Uncharged KiB before | Fix |
|---|---|---|---|
| `WATCH_OPEN` | Only its partitions were charged, and not the watch with its tables. | 4,386 | A charge for each watch |
| `EXPLAIN` | Its JSON was built before the leader had answered. | 4,921 | It is built and charged with the answer. |
| `ADMIN` | Its arguments were not charged. | 3,662 | They count 14 times, as their parsed form can. |
| `TRIM`, `DELETE` | The name was not charged. | 1,358 | It is. |
| `FOLLOW_OPEN` | A follow without a resolved start has three more objects. | 1,117 | The pool counts them, but `follow-memory` does not, so a bulk open is not refused sooner. |
| Any request that waits for a leader's load | They had a limit in number for each partition, of at least 512, and no charge. | 3,838 | One budget for each loop, in the pool |

By reading, one `ADMIN` frame of 32 MiB with an array of short strings needed about 400 MB once parsed. Commands now have at most 256 KiB, which the largest token fits twice.

## Limits of the test

It allows 1 MiB, because the pool does not show the use of the guarantees or a gateway's commits. It does not see objects that only a timer or a queued job refers to, and it does not cover HTTP, which `MemoryLimitTest` does.

## Cost

An open of a follow changes one more shared counter twice. Commits are unchanged.
