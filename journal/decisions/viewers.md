# HTTP viewers have a limit of their own

## Problem

A model that played a new user opened event streams with one token, on a node with a heap of 2.1 GB. The 538th took the last of `http-max-clients`, and another token's reads got 503. Each viewer also counted against the node's 10,000 client connections. The limit assumed 4 MiB per client, which is what a stalled caller can hold.

## Options

| Option | Result |
|---|---|
| Viewers of one credential share a client, and pause their own follows | Not built. It needs a pause in the client's interface, and with one short-lived token per browser every viewer would have its own client again. |
| Each viewer keeps its client, under a limit that fits its real cost | Chosen. Flow control, revocation and a token's connection count stay as they were. |

I had expected to need the first. A heap histogram of 3,600 idle viewers then showed 13.2 KB each, in the HTTP server and the gateway together. Their pings and the gateway's ticks raised the idle node's CPU from 7% to 13% of a core (one run).

## Design

- `http-max-viewers` allows one viewer per 128 KiB of heap, and each takes 16 KiB from the memory pool. Viewers count against neither the reads, the other HTTP connections nor `max-connections`.
- The old limit had also bounded 512 KiB of unsent output per viewer. That output now has one budget, and the viewer that has been stalled longest is closed. Closing the one that meets the full budget would have let one tenant's stalled viewers end another's.
- A token may hold seven units for each unused one, of the viewers, the started reads and the bytes of unfinished commits. So it gets at most 7/8, the next gets 7/8 of the rest, and nothing is evicted.

## Costs

A deployment with one token loses an eighth of those three limits. A few tokens that each take all they can still fill a node. Native connections are divided only by `token create --max-connections`.
