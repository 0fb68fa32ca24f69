# Budgets for client buffers

## Problem

A node with a 70 MB heap, and as much direct memory, stopped with an `OutOfMemoryError` when 14 clients that
did not read followed a stream of six 4 MB records. Every limit was per connection or per session, and each
could be exceeded by one record, so the sum had no bound. The same held for partly received frames, requests,
and messages between two loops of one node, which were not counted at all.

## Decision

Each kind of buffer has a budget per loop; [configuration.md](../../docs/reference/memory.md#client-buffers) has the rules.

| Option | Verdict |
|---|---|
| Divide the memory by the connection limit | At 10,000 connections no share holds one record. |
| One atomic budget for the node | Not built. Eviction and wake-ups would cross loops. Instead each loop may overshoot by one item, and the default loop count follows the heap. |
| Share one buffer among the follows of a record | Not built. It helps only when the stalled clients want the same record. |
| Only stop sending at the budget | Stalled clients would keep it for ever. |
| Close the largest holder as soon as the budget is full | One large record for 100 healthy follows would close most of them. |
| Wait at the budget, close what has stalled for 1 s, and keep 64 KiB for light connections (chosen) | Small records are not delayed. Large ones take turns. |

- **Output is charged by capacity**, because a buffer stays allocated until its last byte is sent. No callback
  reports that: a flush subtracts what the connection has sent, and a 5 ms poll runs only above half of the
  budget. A small record costs a few comparisons more. That cost was not measured.
- **A fetch never exceeds its size.** It used to return at least one record, so 4 KiB of budget could bring
  4 MiB. Now it ends with the length of the record that did not fit, and the follow keeps that size in five
  spare bits. The first large record of a follow costs one more round trip.
- **A large frame reserves its whole length.** Charging the bytes as they arrive lets many half-received
  frames fill the budget, and then none can complete.
- **Netty grows a buffer in steps of 4 MiB**, so the largest record took 8 MiB in each of its buffers.
  Large payloads now get an exact size.

## Measured

One node with `-XX:MaxRAM=200m`, on a loaded machine, one run each. Six records of 4 MiB.

| Stalled clients | Before | A new reader gets all six | Worst small commit and delivery meanwhile |
|---|---|---|---|
| 14 | The node stops | In 3.6 s | 12 ms |
| 200, with a single queue | Not run | None in 25 s | 124 ms, beside the simulator |

Twelve concurrent commits of 16 MB then took 0.7 s. The node also survived 9,000 further connections at once: a third
stalled on the large records, a third sent the start of a 16 MiB frame, and a third most of a 60 KB frame. It closed
5,990 connections. Its resident size was then 301 MB: the budgets keep it within its heap and direct memory limits,
but those, the log buffer and the JVM add up to more than 200 MB.

`ClientBufferTest` counts live buffer bytes in the simulator.

## Wrong guesses

- **A single queue is fair enough.** Each stalled client keeps its record for 1 s, and this node holds about
  three. Behind 200 of them a reader waits a minute for every record. Connections that have taken 1 MiB now go
  first in every second admission. A new connection still waits in the queue for its first megabyte, because nothing
  tells it from a stalled one.
- **A session's count of unsent bytes can be summed.** It is reported in steps of 1 MiB, so a few idle peers would
  have filled the budget for ever. The budget has a count of its own.

## Not bounded by these budgets

Follows (see [budgets.md](budgets.md)), the kernel's socket buffers, the buffers of TLS, and what
peers have sent to a loop that lags, which is one lane window per peer.
