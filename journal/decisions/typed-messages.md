# Typed messages between nodes

## Problem

Apart from Raft's, messages were bytes that one class wrote and another parsed, and a review found `FETCH` written twice and its result
parsed twice. A body that a handler could not read stopped the node. Catching the exception was not enough, for two reasons.
Handlers changed state between reads: a probe recorded a disk stamp before it read its claims, and a response removed its request before
the result was read. And Netty reports a read past the end with the same exception class as a wrong list index, so frames were told from
defects by the start of the exception's text.

## Options

| Option | Result |
|---|---|
| Catch exceptions around each handler | Not built: it would carry on with half-changed state, and hide defects. |
| A `ByteBuf` wrapper that throws its own exception | Not built: it makes the accessors polymorphic on the hot path, and handlers would still stop halfway. |
| Generated SBE codecs | Not built: most fields are varints, and many values share their codec with the disk. Every layout would change, so trace hashes could not check the rewrite. |
| A decoder without side effects for each type, run before the handler | Chosen. |

A decoder's failure can only mean bad input, so `Decoder.decode` turns it into `MalformedMessageException`, the one exception that the
session layer catches. Three bodies need state to be checked: a response (its request's type), a metadata delta (its base), and an append (its
target group). Their handlers do that first. Frames have no such split, so their readers use checked methods of `Wire`.

A rejected message is a lost one. Closing the session alone would break the promise that a reset precedes any later message, because
the rest of the batch is already on the loop. The loop therefore drops that sender's messages until the reset arrives.

`PREPARE` and `LIVE_RECORD` are views that each loop reuses, so they allocate no more than before. Five small messages of the commit
protocol are only validated, by skipping their fields, and their handlers still parse them; that protocol is about to be replaced.
An append's entry headers are parsed twice. The cost in CPU was not measured.

## What the work found

- A payload that ends its message decodes at any length. A truncated live record would have reached clients, and a truncated snapshot
  fragment would have failed later on a worker. Records are now checked against their own length fields, and a fragment has a length and a checksum.
- `PREPARE` allocated an array from an unchecked count, of up to 2 GiB.
- The comment on `SETTLED` lacked a field that was sent.
- "A type without a handler is an error" cannot hold from the first message: peers send to a node that has not opened its replicas yet.
  Each loop checks its handlers when it has opened them, and drops with a counter until then.

## Evidence

The trace hash covers every byte on the simulated network. Seeds 1 to 30 kept their hashes after replication and after the control plane.
`STAT` and `FETCH` now always carry their formerly optional flags; against a build that differed from the old code only by writing
them, the remaining families kept the 30 hashes too. The snapshot checksum and message version 4 came after that comparison.

The fixture's samples were recorded from 200 seeds, apart from `RAISE_FORMAT_LEVEL` and `CHANGE_TOKEN`, which those never sent.
Its round trip failed once, for a permit that was decoded into a `HashMap`; the decoder now keeps the order.

Mutations that still decode are not sent to a cluster. They are false statements by a trusted peer, which no decoder can detect.
