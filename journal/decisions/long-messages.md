# Small commits pass a long message

## Problem

A transaction of 12 MiB takes 6 s on a connection of 2 MiB/s, first to its leader and then to each follower. Every commit message behind it waited, up to 8.7 s in the simulator.
An earlier rule had hidden that, by moving leaderships away from any congested link after 2.5 s. [The measure of a node's delay](node-delay.md) ignores a single slow link, and no move helps if every connection is limited.

## Decision

| Step | Worst small commit: the large one's partition | Another partition of its leader |
|---|---|---|
| Before | 8.7 s | 8.7 s |
| Within a lane, messages to other targets pass the fragments of one of 512 KiB or more | 8.8 s | 2.8 s |
| Such a `PREPARE` takes the bulk lane | 3.3 s | 2.9 s |
| A group with at most 16 KiB to send, and nothing in flight, ignores the lane's congestion | 3.3 s | 0.75 s |

A sender's successors follow a `PREPARE` on the bulk lane, because the coordinator aborts one that arrives first. Holding them at the gateway instead would end the pipelining of large records.

The large entry's own partition still waits while that entry is replicated, because its log has one order. In this test the wait ends when the slow node hands the partition over, so it is 0.8 s longer than under the earlier rule.
Cutting a transaction into several entries would end it, and is not built. No run on real processes has measured these changes.
