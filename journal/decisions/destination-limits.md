# Limits per destination, and fair queues at the gateway

It replaces most of the budget of [overload.md](overload.md).

## Problem

One budget per gateway loop shrank whenever most commits took over 150 ms. On 48 busy machines, two load machines fell 26,000 exchanges behind without any fault. Adding 70 ms to
every sync cut the rate by 70%. A light client waited in the same queues as a flood.

The cause had been read from the code. `GatewayLimitTest` confirms it in the simulator. The budget became the completion rate times 150 ms. If the latency stays above
that whatever the load, each step lowers the rate, and so the next budget, down to the floor. The base latency was the lowest of 30 to 60 s, so it could not help within a run.

| Simulated, four nodes | One budget | Now |
|---|---|---|
| The gateway gets 90 ms of delay, at 1,000/s: p99 | Over 4 s, and growing | 973 ms, and 611 ms after 2 s, which is the distance |
| Every sync takes 100 ms longer, at 2,000/s: p99 | Over 4 s, and growing | 644 ms, and 371 ms after 2 s |
| A flood of three times a link's capacity: a light client's p99 on that link | 153 ms | 41 ms, after 192 ms at the start |
| One partition gets twice its capacity: the p99 of the connection's other senders; aborted parts | 3.6 s; 8,583 | 18 ms; 0 |
| A leader pauses for 600 ms: aborts | 67 | 35 |

## Options

| Question | Chosen | Rejected, by reasoning unless stated |
|---|---|---|
| Where does a transaction for a slow partition wait? | At the gateway, and in the client only once a quarter of the window is held | Only refusals: a client does not know partitions, so each one would be sent two or three times, and its pipelined successors would abort. |
| Which delay means overload? | The lowest latency of a round, above the base, as in CoDel | The median or the mean: busy hosts raise both without any queue. A leader's utilization: it misses followers, links and disks, and batching makes it high at any load. |
| How is distance told from a queue? | By experiment. All gateways that limit a path reduce their load for one round, at each full second of cluster time. The latency of that probe becomes the base. | An experiment of each gateway alone: see below. A base that simply expires: every standing queue would become the base. |
| What is a destination? | A partition, and the whole loop | Only partitions: at 1,000 nodes a gateway has less than one transaction in flight to each. A node: its loops saturate separately. |
| What does a waiting transaction count against? | Nothing but its window | The limits that it has passed: a slow partition would then fill those of its peers. |
| What is held? | The frame, which is parsed again | The encoded `PREPARE`s, as in the first version. Their watermarks are then stale, and must be capped so that the coordinator still knows a held transaction's predecessor. Leaders would keep everything for twice the hold time. |

## What failed

- **Each gateway tested its own decreases.** The argument was that throughput is conserved, so not all gateways could mistake a queue for distance. Every simulator test passed, since each had one gateway. In
  `InFlightLimitTest`, with four, one mistake raised that gateway's target, its queue then looked like distance to the others, and the latency rose to 1.9 s. With simultaneous probes it stays under 60 ms, also with 48.
- **The probe's lowest latency as the base, always.** In one busy stream, a record waits for the slowest transaction before it, so the lowest latency falls with the load although nothing queues. The rate fell from 2,000 to 300/s and stayed there.
  Group commit has the same effect. The mean as the base, always, kept an overload at 80 to 100 ms. The lowest is now used only if the mean has fallen nearly in proportion.
- **Probes of one half, always.** At 300 ms, the gateways' rounds are so far apart that nine of them never drained their queue. A probe of a quarter takes them to 56 ms within 3 s.
- **Waiting for two rounds before any reaction.** A round takes a round trip, and a flood of three times the capacity triples that. The latency reached 2.5 s, and 2,474 parts aborted. The limit now stops growing after one round, and none aborts.
- **Windows of four times the loop's limit,** to keep the held bytes small. When that limit fell, the transactions that were held for one partition filled the window, and the other senders waited for 1.8 s. A window is now only a share of memory.
- **One count of held bytes per connection.** After an outage, new transactions were refused because the backlog was held, and then queued behind it in the client.

## Overload of the CPU

On real processes the limits hardly applied at three times the highest rate. The lowest latency of a round stayed at 3 to 28 ms while the mean was 120 to 290 ms, because a busy loop is no single queue.
Each row is one run of three nodes on 8 cores, with results of 100 bytes. The first 4 s of the overload are left out. The highest rate is that of 12,000 exchanges in flight, in the same run.

| Design | Share of the highest rate | A light client's p99 |
|---|---|---|
| One budget (0.2.0, on 6 cores) | 74% | 261 ms |
| Limits by the lowest latency alone | 81%; 80% | 486; 303 ms |
| Limits by the geometric mean, for the loop and each partition | 49% | 213 ms |
| The same for the loop alone, and only while it is busy | 76% | 163 ms |
| Small windows while busy, with a budget of 64 MiB, beside other heavy jobs | 42% | 5.7 s |
| Small windows while busy, 32 MiB, and a backstop at 400 ms (chosen) | 91% | 67 ms, after 189 ms in the first 4 s |

The geometric mean is in the commit "Limit busy loops by the geometric mean of their latencies", and its revert. Single rounds ranged from 22 to 198 ms at one load, so the limit was mostly noise. Holding nearly every transaction in several queues
also doubled the CPU per exchange. A guard that raised the limit whenever the rate fell made competing gateways take turns at raising theirs, up to 2 s of latency.

The closed loop that measured the highest rate had a light client's p99 of 73 to 93 ms. So a busy loop now has small windows, with a floor that no feedback can lower.

That alone was not enough, as the run with 64 MiB shows. The budget had been doubled for slow syncs, the latency passed the recovery timeout, and recoveries then took the CPU. The budget is 32 MiB again, and
the rule of [overload.md](overload.md) is back as a backstop: at 400 ms instead of 150, and with the current lowest latency instead of that of the last minute.

## Slow syncs at a high rate

With 70 ms added to every sync, `peak` at 110,000/s on three nodes carried 62,000 to 73,000/s in two runs with the limits by the lowest latency, and 60,000 to 75,000/s with the final windows, against 33,000/s in 0.2.0. The lowest latency was about 110 ms, but the mean 400 to 600 ms, probably
because a successor and a busy inbox each wait for further rounds. That needs about 130 MB in flight, and three gateways have 96 MiB. A run with twice the budget carried no more, but it also had the limits by the geometric mean.

## Costs and limits

- A transaction that is not held updates three counters' objects at its start and its end. A held one is copied, and parsed twice.
- An overload of a path with 200 ms of distance loses 16% of the rate to probes. If that distance appears during the overload, the rate needs 3 s to recover.
- With one stream for all records and a third of the senders delayed, a wrong probe once cost 2 s of latency before the base settled.
- With few transactions per partition and gateway, only the loop's limit and the leaders' own refusals protect one overloaded node.
- A leader still aborts for a sender that is over 200 ms late, if other records wait. That keeps a busy inbox moving, and costs one retry.
