# Commit in one round

## Problem

A record was delivered after two replication rounds, and forgotten after a third. All six replicas of an exchange applied three
operations each to a graph of objects, which was 27% of the CPU of release 0.1.0. An earlier attempt to deliver after one round
[was removed](early-delivery.md), because a recovery with data loss could revoke a delivered record without telling its follow.

[architecture.md](../../docs/internals/commit-protocol.md) describes the result. Its rules were first checked in an executable model.

## Options

The figures in this table are from a prototype with the same messages. Only the chosen options are built in the product.

| Chosen | Alternative | Reason |
|---|---|---|
| One round | Two | The median is 7 ms lower on 48 machines, and 3 ms lower on one, at equal CPU. |
| Only the leader executes | Every replica runs the state machine | Publishing before a second round needs an overlay anyway. |
| The receiver votes last | The votes cross | Crossing votes leave every busy inbox in doubt whenever any node fails, and need a third message for the offsets. |
| Hold a successor in memory | Log it at once, and release its vote later | The alternative is 2 to 8 ms better at p99. But after a leader change it blocks an unrelated receiver for a whole outage. |

## Where the product differs from the model

| The model | The product | Reason |
|---|---|---|
| A watermark lists the ids that are not durable. | It has no exceptions. A leader asks about a transaction that stays uncovered. | The watermark is then 8 bytes in every vote, and the same for all receivers, so the leaders of one loop share it. The price is two more messages per transaction while a peer has another one in doubt. |
| A mixed commit is raised above a stream's last record. | A timestamp is logged before any record can overtake its proposal. | Streams do not store their last timestamp, and a raise would give one transaction two timestamps. |
| A successor's row carries the predecessor's timestamp. | The predecessor gets its own `DECIDE` row. | A row then lives exactly as long as its transaction. |
| The sender is always a written stream. | A coordinator without writes logs `DECIDE`. | It would otherwise count as durable without any row of its outcome. |
| A delete is logged at once, and later records count as trimmed. | It refuses new transactions, and is logged after the pending ones. | A follower does not know a stream's pending writes, and a deleted stream must never change. |
| A finished transaction stays live until its id is obsolete. | It leaves a `RESULT` row, and a fence is only such a row. | A departed client would otherwise hold the mark's list for the retry window. |
| No listing | A listing waits for the inherited transactions, and for the rows of all publications. | An acknowledged stream could otherwise be missing. |

The recovery number is the epoch in the upper half of the Raft term. A recovery now takes one above the epochs of all groups, so the number needs no metadata.

## Followers keep their streams

A follower could keep only the bytes of its entries, and have a worker fold them at a checkpoint. By arithmetic, a node that takes over 16 partitions
at 150,000 exchanges/s would then first apply up to a million rows, and load every stream from the store. That was not built. A follower looks up one
stream per `PUBLISH` row, and one client per `PREPARE`.

## Wrong guesses

**Fewer operations would be cheaper.** The first version was no cheaper than the code that it replaced. At 50,000 exchanges/s the partitions took 33% of the CPU:
11.0% for applying rows, 7.8% for `PREPARE`s, 7.3% for votes and 3.3% after commits. Nearly all of it was dependent cache misses of about 200 ns. A partition gets
only two `PREPARE`s per cycle at that rate, so a plain loop over one entry overlaps none of them. Now a node collects the votes and `PREPARE`s of all its partitions,
and a follower up to 16 KiB of entries, and loads their state in passes of independent reads. A leader also no longer looks a stream up a second time when
it applies its own row. These changes were made together, so the gain of each is unknown. [partition-hot-path.md](partition-hot-path.md) continues from there.

**A transaction that is 200 ms old is a straggler.** The mark first passed every transaction at that age. In an overload all are that old. Each then cost a `RESULT` row, a tree node
on every replica and a timer, collections took five times as much CPU, and throughput fell by a third and stayed there. The mark now passes a transaction that early only if at most one in 16 of its age remains.
For the same reason, a last voter's timeout starts when its own `PREPARE` commits.

**The seeds would find the removal of any rule.** They found 18 of the mutations in `testing/mutations` within 400 seeds. But 1,000 seeds passed without either half of the
ceiling rule, because that needs a timestamp that is still ahead of cluster time after an election. `CeilingTest` scripts it. 3,700 seeds, 403 of them with a recovery, never delivered a vote under an
outdated recovery number.

## Open

- A leader still allocates about ten objects per transaction and partition. About half live until it forgets the transaction.
- A checkpoint encodes the live transactions and the clients in memory on the loop.
- Records have no codec byte yet. Each write has two unused flags that can announce one.
