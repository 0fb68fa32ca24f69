# Consumer groups

## Problem

Each team wrote heartbeats, an assignment, fencing and dead letters. The example hosts had 213 and 371 lines, assigned no agents, and stopped an agent for good at its handler's first exception.
[The protocol](../../docs/internals/consumer-groups.md) has the rules; this page has the reasons.

## Membership

| Option | Verdict |
|---|---|
| Heartbeat records, which expire by their timestamps | The first heartbeat after an outage or a clock step removes all other hosts. The stream also needs trims, and so the `manage` right. |
| A stream of member lists, and another of heartbeats | Correct, but needs two follows, a format and trims |
| **One cursor per host** | Chosen. One `stat` is the view, a removal is a compare-and-swap against the heartbeat, and nothing grows. A view is up to 500 ms old, and a group has at most 1,024 hosts. |

A host counts its own successful rounds instead of time, so an outage removes no one. Rendezvous hashing is over 4,096 slots, because 300,000 names times 48 hosts would be 14 million scores in Python per change.

## The fence

The released example raised an epoch at once. Every deployment would then run each current handler twice, and those are calls of a model. So the fence is the owner's id, a live owner hands an inbox over itself, and only
a dead one is replaced. A claim waits for the first input, so idle inboxes cost no commit and can expire. A leaving host stays a member without slots; as a plain member, one slow handler would have stalled all its agents for 30 s.

## Attempts

Counting each attempt in advance doubles the commits. Failures are counted afterwards, and crashes by the claim that a takeover needs anyway. With one counter for both, a killed host would have made dead letters of healthy inputs
under `max_attempts=1`. An input that kills its host is charged together with all inputs that run beside it, so the deciding attempt runs alone. In the scripted test, 30 others survive the four crashes.
A second poison input that kills the host during that attempt can still get a healthy input blamed.

## Mistakes

- **An expiry removes the fence.** A host that was paused for longer than `--max-idle` found position 0 and no owner, and answered its buffered inputs again. A test with real processes found it. Hosts now skip inputs below the
  start offset, and read the inbox again after a claim from 0, because no condition can tell the two states apart. A condition on the start offset would save that read.
- **Heartbeats waited behind 40,000 claims.** A Python host completed 3 rounds in 20 s, and would have been removed. With at most 512 claims and 1,024 commits at a time it completed 15. A plain semaphore would let one unavailable partition stop all inboxes, so permits expire.
- The first poison input made Java's `toUpperCase` run for minutes instead of failing. It stalled only its own inbox.

## Speed

`bin/time-interfaces`, one run each, in inputs per second from the host's start. Between the runs came the permits, batches of 100 in the examples, and a higher threshold for Python's garbage collector, which had taken half of the CPU.
The permits alone changed the Python time from 42 to 38 s; the other two were not measured apart. The read after a first claim came later, and is not included.

| Backlog | Python before | Python after | Java before | Java after |
|---|---|---|---|---|
| One inbox | 436 | 13,100 | 514 | 15,000 |
| 100,000 inputs in 40,000 inboxes | 2,800 | 7,300 | 27,600 | 29,900 |
| 30,000 of 2 KB in 100 inboxes | 5,100 | 24,100 | 5,100 | 14,500 |

Batches are off by default, because a handler then cannot read what it wrote for the previous input. Pipelined commits have the same cost, and would need a series and an order of results in each language.

`group_faults.py` with 2,000 agents at 1,000 inputs a second, one run each: three Java hosts answered 30,208 inputs and three Python hosts 32,108, each once. The slowest replies took 5.3 and 4.0 s.
