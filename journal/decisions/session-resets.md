# Sessions report losses and do not retransmit

## Problem

Gateways and leaders have no heartbeat with each other, so they must learn from the session when a
message may be gone. A node has several loops, and a session lives on one of them. If another loop
handles a message from the new connection before it hears of the loss, a follow gets a gap.

## Options

| Option | Outcome |
|---|---|
| Number, acknowledge and retransmit messages | Not built. Every payload would stay in memory until acknowledged, and a restarted peer needs a reset anyway. |
| An epoch on every batch, checked by each loop | Not built. It adds a check per batch and does not tell the *other* node about messages dropped while no connection existed. |
| Resets in the same per-loop queue as messages, and a flag in the handshake | Chosen. The order needs no check. |

Each side fires a reset when the connection ends, and again when the next one opens. The second
looks redundant, but the two ends notice a break at different times: one keeps writing into a dead
socket after the other has fired its reset.

A session belongs to the loop given by the peer's id, but a socket is accepted before that id is
known. Proxying frames between two loops would add a wake-up to every hop, so the socket moves after
`HELLO`. That is safe because the dialer waits for the answer.

When both sides dial, "the lower id wins" has two gaps. The loser's `HELLO` can arrive after the
winner's connection is up, where it looks like a restarted peer; so handshakes carry a dial sequence
number. And the lower id may be stuck in a connect that cannot succeed; so it declines only once it
has sent its own `HELLO`.

## Evidence

`ResetOrderingTest` runs 4 nodes of 1 to 4 loops under cuts, one-way cuts, connection resets, pauses,
kills, power loss and full queues. It passed 1,500 seeds. Because it passed on its first run, each
rule was removed in turn to see whether any test notices:

| Removed | Result |
|---|---|
| The peer's flag in the handshake | Fails at seed 0 |
| The reset when a session reopens | Fails at seed 0 |
| Resets share the message queue (delayed by 5 ms instead) | Fails at seed 0 |
| The dial sequence check | The simultaneous dial test loses a message at seed 26 |
| A loss cancels a dial whose `HELLO` said "nothing lost" | **Passed all 60 default seeds.** `lossDuringAHandshakeIsReportedToThePeer` was added, and fails without the rule. |

## Flow control without shared counters

An atomic count of each lane's queue would be read and written by every loop for every batch.
Instead each loop counts its own unsent bytes, and the session reports progress only after a quarter
of the soft limit, since a report can wake a loop. Credit returns the same way. The amounts withheld
are bounded below the levels at which a sender waits, so no timer is needed. The price is that the
soft limit applies per loop. The two designs were not timed against each other.
