# Spreading connected clients over the gateways

## Problem

A client stayed on its gateway until that failed. So a node that joined got no client, and after every fault or rolling
restart the clients sat on the survivors ([separate-machines.md](../measurements/separate-machines.md)). The first remedy let a client
draw a node at random after seconds of backlog, which acts only once the latency is already bad.

## Options

| Option | Verdict |
|---|---|
| Clients redraw at random, on a timer | Not built. Each move delays a client's follows, also when the load is even, and random choice leaves 16 ± 3 of 48 clients on a node. |
| The controller assigns clients | Not built. It would need a report from every node, and is off the data path by design. |
| Gateways compare loads from their probes | Not built. On 1,000 nodes a figure is about 15 s old, and all would send clients to the same new node. |
| A gateway offers clients to one random node, which decides | Chosen. The figures are fresh, the receiver limits its own intake, and a node sends two messages a second at any cluster size. |
| Connect to the new gateway before leaving the old | Not built. A client has one connection. |

`MOVE` is a new frame behind a feature bit, not a `GOAWAY`: a client treats `GOAWAY` as a failure and picks any node, and
a pinned client would reconnect for nothing.

## What the first versions got wrong

- **They counted connections.** An observer of 40,000 follows moves four times the bytes of an agent host, so the weight
  is now the byte rate, plus a constant that lets idle clients spread.
- **They moved clients in the middle of a failover**, when the survivors' counts differ by chance. Moves now wait for 5 s.
- **They chased noise.** With a tolerance of one eighth, a 25 s run with two client crashes had about 4 moves. With
  replaying observers at 75,000/s there were 23 to 30 reconnects in 20 s, and the p99 rose from 37 to 57 ms. Now catch-up
  reads do not count, an imbalance must last for 3 s, and moves start at 25% and stop at 10%. The replay run was not
  repeated with these rules.

## What a move costs

In one run at 50,000/s, 11 clients moved in the 7.5 s after a restarted node had caught up. The worst delivery of each half second with a move was 29 to
56 ms, and 100 ms for the first, whose new gateway had compiled nothing yet. About 100 of 375,000 deliveries took over 50 ms.

## Limits

The load ignores what a node does as a leader. Pinned clients count, and do not move. A client that is heavier than 60% of the
difference stays, so one very large client keeps its gateway hot while the others leave: `hot-inbox` had 6 moves in its first 15 s.
