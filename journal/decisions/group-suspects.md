# Only a death during an isolated attempt counts

## Problem

Release 0.3.0 counted a takeover as a death during the input. A takeover only shows that the owner is gone, so [healthy inputs became dead letters](../bugs/clients/healthy-inputs-become-dead-letters.md). [The protocol](../../docs/internals/consumer-groups.md#suspects) has the new rules.

## Options

The numbers are estimates, unless they name a case.

| Question | Options | Choice |
|---|---|---|
| What runs beside the deciding attempt? | Only no other suspect, as the design review proposed; or nothing | Nothing. Otherwise each new fatal input is charged to a slow healthy one. It delays the host's other inboxes, but only after three deaths during one input. |
| For how long? | Until the handler ends; a fixed time; a time that doubles | It doubles. A hanging handler must not stop the host, and an input that kills after minutes must still be found. The count is taken back when the time ends. |
| How fast do the suspects narrow? | Fixed limits such as 64, 8 and 1; halves; eighths | Eighths. With a limit of 64, 6,000 handlers of 30 s take 47 minutes after two crashes. Halves need 8 deaths for 200 suspects. |
| How many such deaths? | One, which keeps the total at four; two | Two, so that one unrelated kill makes no dead letter. |
| Where are the counts? | `G/takeovers`; new cursors | New cursors, because hosts of 0.3.0 raise that one. Each release ignores or resets the other's count, which errs towards another attempt. |

In `groups/poison_input_serializes_inboxes.py` with a Python host, 200 inputs beside a fatal one were answered in 73 s with 6 exits, on a saturated machine. Release 0.3.0 had answered 36 after 90 s.

## Wrong guesses

We expected a paused host to take its count back in time when its period ends. `GroupDeadLetterTest.orderlyClosesAndPausesAreNoDeaths` pauses a host every 4 s, and two takeovers came within that period. A host now takes it back as soon as a heartbeat finds it removed.

We let the isolated attempts of different levels take turns. With Java hosts on oversubscribed cores, one healthy input then waited through both of the fatal input's isolated attempts, and the case had 199 of 200 replies after 90 s. An isolated attempt now waits for the lower levels. Making every level wait would have added about 30 s by our estimate.

We let a suspect count as isolated even if the wait for the running attempts had timed out, which [blamed a healthy input](../bugs/clients/isolated-attempt-is-not-alone.md).

## Limits

- Two kills from outside, each during an isolated attempt at one input, cannot be told from its own crashes.
- A handler that blocks a Python or TypeScript host for longer than `host_timeout` and then returns moves from one host to the next. We expected it never to be a dead letter, but [it was](../bugs/clients/blocking-handler-becomes-dead-letter.md), so an isolated attempt now has heartbeats from a thread.
- A host of 0.3.0 still counts its own takeovers.
