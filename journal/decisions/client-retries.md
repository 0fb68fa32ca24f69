# Client retries: order without storms

## Problem

A sender pipelines transactions, and any of them can be refused, aborted, lost, answered out of order
or given up by the application. They must still commit at most once and in order. A failover must
cost under 0.5 s, so retries have to be frequent, yet 100,000 transactions waiting for one dead
partition, each retried every 100 ms, would be a million transmissions a second.

## Order

Each sender has a list (`SenderChain`). An entry is unsent, in flight, unresolved or aborted.

| Option | Verdict |
|---|---|
| Renumber the whole chain at the first abort | A successor may be a duplicate whose answer is on its way, so a replay of n keyed transactions would cost up to n² transmissions. Not built. |
| Forget an aborted sequence at once | Wrong. A successor that has to be sent again then names no predecessor, and commits ahead of the renumbered one. |
| Keep an aborted sequence until nothing in the chain can still commit, then renumber | Chosen. |

A sequence whose first transmission is refused is treated exactly like an aborted one. No partition
has seen it, so it need not hold the watermark while its partition is down, and a deadline can
honestly say "failed". Successors that were already sent keep naming it, and the coordinator aborts
them. A refused *re*transmission proves nothing, and keeps its sequence.

`ClientRetryOrderTest` runs the public client in virtual time against a coordinator that refuses,
delays, reorders, aborts and disconnects at random. 5,000 seeds pass. To see that it can fail, each
rule was removed in turn:

| Removed rule | Failing seeds of 60 |
|---|---|
| A retransmission names an aborted predecessor | 35 |
| Only a first transmission's refusal retires a sequence | 25 |
| Renumbering waits for unresolved successors | 41 |

## After "unknown"

If a transaction that was reported as unknown later aborts, the client could drop it. An application
that then retried it would see it commit behind its own successors. So it stays in the chain and is
renumbered. The price is that it keeps its buffer space, and can commit long after its deadline.

A keyed transaction is never reported as failed at a deadline or for a full buffer: this client wrote
nothing, but a previous run may have committed the key.

## EXPIRED for a new transaction

The first version reported every `EXPIRED` as unknown. The simulator (seeds 2667 and 3883 at the time)
produced it for fresh transactions: a `PONG` that was read after a pause, or a gateway with a wrong
clock, had set the client's cluster time back past the retry window. Now a late report can only move
the time forward. And `EXPIRED` for a sequence's only transmission counts as a refusal: messages are
delivered at most once, so there is no earlier copy that the coordinator could have committed and
forgotten. A transport that could duplicate a `PREPARE` would make this unsafe.

## Pacing

These were weighed by arithmetic; only the last was built.

| Option | Problem |
|---|---|
| Backoff per sender, capped at 100 ms | The million transmissions a second. |
| One token bucket for all retries | A sender whose partition is back waits behind 100,000 whose partition is not. |
| Pace only senders that have failed for over a second | An ordinary failover at peak strands tens of thousands of senders within that second. |
| One queue per cause, with probes | Chosen. |

The cause is the error's code and its actual value, in which the server puts the partition, so the
client needs no routing table. Every 16 to 32 ms a queue of n releases 1 + sqrt(n)/8 probes. Each probe
that gets past the cause releases 4 more, or 2 under overload, where a higher factor would settle at
more refusals per success.

`ClientCommitTest` holds 100,000 senders on a dead partition, in virtual time. It asserts under 2,500
transmissions a second, that a sender on another partition finishes within 100 ms of that partition's
return, and that all 100,000 finish within 200 ms of theirs.

Under load the probes were too slow, and retries waited behind the backlog: [failover.md](failover.md) has the
changes. Not solved: waiting transactions occupy the submission buffer, and enough of them hold up healthy
senders of the same client.

## On a real cluster

Three node processes and a Java 17 client on one shared machine whose load average rose to 50, with
100-byte records in two-stream transactions. Each line is one run unless it lists several.

| Load | Result |
|---|---|
| One sender, 200,000 pipelined | 55,000, 94,000 and 103,000 a second |
| One sender, 50,000 new keys; then the same again | 59,000 a second; 93,000 a second with no renumbering |
| One sender, 4,000 keys of which every tenth is a duplicate | 20,000 a second, with 3,600 aborts |
| 10,000 a second, a tenth from one sender; gateway killed | Worst commit latency 281 ms |
| The same; another node killed | 238 ms |
| The same; gateway paused, with a silence limit of 11 ticks | 1,448 ms |

The last figure is close to the goal of 1.5 s, so the limit became 10 ticks. That was not measured again.
