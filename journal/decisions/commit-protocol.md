# The commit protocol

## Problem

An exchange appends to two streams that usually live in different Raft groups, 150,000 times a second.
Any node can die between the two appends. Offsets must have no gaps, and two agents must see their mutual
exchanges in the same order.

## Options

These were weighed on paper; only the chosen one of each row was built.

| Question | Chosen | Alternatives, and why not |
|---|---|---|
| Where is the decision? | In the votes: commit means that every partition logged a yes. Two replication rounds to visibility. | A transaction log, as in Kafka: four rounds. A coordinator that decides after the others: three. An outbox: stores the payload twice, and the disk is the first limit. Cluster-wide epochs: one slow node stalls all. |
| When is the offset assigned? | At publication, after the decision | At prepare, with abort markers: leaves gaps, and one open transaction holds up all readers of a partition. |
| What order do streams have? | (commit timestamp, id) | Order of arrival never waits, but two streams can then disagree about the transactions that they share. The price of timestamps is that one stream waits while one of its own transactions is in doubt. |
| When is it acknowledged? | After every partition has published | On the votes, a round sooner: there would be no offsets in the answer, and with skewed clocks a later transaction could be ordered before an acknowledged one. |
| How long are ids remembered? | Until the client's watermark passes them, and they have settled | A time window: two minutes at peak is 18 million ids, and a retry after it duplicates. |

## What changed while building it

**A `DECIDE` carries the other partitions' vote, not the outcome.** The plan had the leader compute a
chain of outcomes ahead of the log, so that a pipelining sender would not pay a round per transaction. That
needs a speculative copy of the state on the leader. Instead the operation carries the combined remote
vote, and applying it to a waiting transaction just records it. When the predecessor commits, the state
machine runs down the chain. The leader then acts on applied state alone, and a transaction inside one
partition is the case where the remote vote is known at `PREPARE`.

**A refusal is a `FENCE`.** A duplicate key, a full disk and an overloaded leader all need a logged no, but
not the payload and not the reason. The reason stays in the leader's memory. If it is lost, the client sees
a plain abort, retries under a new id, and meets the same reason again. So there is no verdict format in
the log, and a duplicate costs its coordinator 20 bytes of disk.

**Forgetting is invisible.** A finished, obsolete transaction is treated as unknown from the moment it is
both, whether or not its memory has been released. Otherwise the lookup of a predecessor would depend on
when each replica happened to release it, and replicas could vote differently.

**The gateway keeps no payload.** Resending from the gateway would hold a copy of every transaction in
flight, to save one client round trip per failover. The client has the bytes anyway, so the gateway answers
`RESEND`.

**Results are addressed by client id**, not by a connection number. A restarted gateway reuses connection
numbers, and a late result would have acknowledged another client's transaction with the same sequence.
Request tokens start at a random value for the same reason. Both were found by reasoning, not by a test.

**The watermark's exceptions travel separately.** During a failover thousands of one client's transactions
are stuck, which is no short list to repeat in each `PREPARE`. A `PREPARE` has only the plain watermark; the
client sends the exceptions at most once a second, and only while the watermark is held back.
