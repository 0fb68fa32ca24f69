# One class for a loop's buffers

## Problem

The highest rate of three nodes fell by a third between releases 0.2.0 and 0.3.0. The guess was that the new features had added work to each exchange in the gateway and the sessions: lookups for tokens, quotas and prefix watches, activity counters and memory charges. **That guess was wrong.** Without such rules configured, none of them has over 0.2% of a node's samples.

The profiles of the two releases have the same shape, with one exception. `Wire.readVarint` took 0.65 µs per exchange in 0.2.0 and 1.83 µs in 0.3.0, although 0.3.0 has a faster algorithm. Access to the fields of buffers, without copies, was 13 to 15% of a node.

## Method

Three nodes ran on 12 cores under async-profiler, with 48 clients and 380,000 follows. The host withheld up to 6 of the 32 cores, and the total CPU of equal runs differed by more than any change here. So each figure is the time of the changed code in one profile of 20 s, beside that of applying entries, which did not change. **No run shows a higher rate or a lower total.**

## Causes

- **Two classes of buffers.** [Small buffers from a stack](buffer-reuse.md) have their own class, while the read buffer and large batches had that of Netty's pool. With slices as a third class, none reached the 60% that the compiler needs to inline it, and each varint made five virtual calls.
- **Accessors above the size limit.** The node lowers `FreqInlineSize` to 120 bytes. Netty's accessors of 64-bit values and its capacity check have 130 to 149, most of which never run.
- **Batches of the wrong size.** Entries share a lane with votes. A batch was sized for the largest recent message, so most were too large for the stack, and were then shrunk by a copy. The largest entries still did not fit. A buffer that grew freed its first memory, and the next batch allocated and cleared new memory.

## Changes

The unit is µs of all three nodes per exchange.

| Change | Load | Measure | Before | After | Applying entries, before and after |
|---|---|---|---|---|---|
| The read buffer and large batches get the stack's class, around the pool's memory | 120,000/s, results of 100 bytes | Buffer access | 6.17 | 4.95 | 2.79, 2.81 |
| | | Of that, `readVarint` | 1.99 | 0.95 | |
| The compiler is told to inline the accessors | The same | `writeVarint` | 0.52 | 0.37 | 2.81, 3.03 |
| A buffer that grows returns its first memory to the stack | The same | Allocating buffers | 0.82 | 0.46 | The same run |
| The subscriptions' warmer stores no references, and copies no name | The same | Warming | 1.72 | 1.58 | The same run |
| An entry's batch has its size, and the stack has buffers of up to 128 KiB, with the three changes above | 90,000/s, results of 776 bytes | Allocating and releasing buffers | 3.00 | 1.34 | 3.77, 3.34 |
| | | Buffer access, which includes that | 8.15 | 5.55 | |

Together that is 2 µs of about 40 with small results, and 3 of about 65 with large ones, or **about 5% of a node.** The stack may now take 36 MiB instead of 28, and still at most 1/128 of the heap's size.

In the Java client, the table of unfinished sequences was a linked hash map with boxed keys. It is now a ring, and its methods take 0.6 µs per exchange instead of 1.8. The load generator's total was 31 and 32 µs in that pair of runs, so some of its cache misses only moved to the next use of the commit.

## What failed

| Trial | Result |
|---|---|
| The JVM's default inlining limits. They had been lowered to shorten recompilations, which no longer happen without uncommon traps. | Buffer access was 1.48 times the time of applying entries, against 1.50. The compiler still used 15 times as much CPU after a minute. All three clusters of this trial shared their cores, and were overloaded. |
| `MaxTenuringThreshold=2` for the load generator | In an overload, its young collections had 42% of its samples, against 44%. |
| G1 for the load generator | It stopped for over 2 s as its backlog grew. |

## What stands in the way

The profile is flat, and mostly cache misses. At 120,000/s with small results:

| Part | Share of a node |
|---|---|
| Sockets, sleeping and waking, which follow the cycle and not the rate | 21% |
| The gateway's commits and results | 10% |
| Decoding messages | 4% |
| Warming the batches and subscriptions | 4% |
| Delivering live records | 3% |
| Sorting messages by loop | 2% |

So even a gateway and a session layer without any cost for their work would save under a quarter. An exchange allocates 5 KB on the three nodes, of which no site has over 8%.

**The load generator limits an overload on 8 cores.** Its clients then hold 2.2 million exchanges, in over 3 GB. It used 7.2 cores at about 160,000/s, of which ZGC took 3.2. Give it 20 cores to measure an overload.
