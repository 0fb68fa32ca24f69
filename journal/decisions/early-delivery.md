# Delivery after one replication round

Superseded by [one-round.md](one-round.md).

## Problem

A record was delivered after two replication rounds, one for `PREPARE` and one for `DECIDE`. On an idle cluster that took
3.3 ms, against a goal of 2 ms. But the outcome is a fact as soon as the votes meet. What is not yet a fact is the
*offset*: a `PREPARE` that follows in the log, of this leader or a later one, may get a proposal below the commit timestamp.

## Options

| Option | Verdict |
|---|---|
| The leader applies `DECIDE` before it is replicated | Not built. Its state would differ from the log's, and checkpoints, reads and a lost election would all need an undo. |
| A ceiling that only a new leader starts above | Not built. The same leader's entries in flight are a second case, with a second rule. |
| **Compare with the applied clock** | Built. If the clock is at or above the timestamp, every later proposal is higher, whoever leads. |
| Send once, and remember that per write | Not built. A gateway that subscribes in between would miss the record, and a follow that is behind would fetch an offset that no replica has. |
| **Send twice** | Built. The early copy is only an offer to the follows at that offset. It moves no tail, and the usual copy follows. |

The clock is at the timestamp by itself when this partition's proposal is the higher one, which is half of the time. So an
entry with records ends with `ADVANCE_CLOCK` to 2 ms ahead. That is the reserved ceiling, and needs no rule for elections.
With clocks that differ by more, the record simply takes the second round.

The record must also be its stream's only pending write.

## Only on idle loops

Both the reservation and the early copy are off above 5% utilization. Under load the p99 belongs to the busy streams, which
always have several pending writes, so it would not move, and the second copy would add a quarter to the network bytes.
This is by reasoning; it was not run under load.

## Result

`workloads/idle.json`: p50 2.3 ms in a run on an otherwise idle machine, from 3.3 ms. Two runs of 809b1d5 an hour later had 3.2 ms, and a threshold of 10% gave 3.0 ms. That build compiles without uncommon traps, and the host was slower;
the builds were not alternated, so the gain is not established. The acknowledgement still takes two rounds.
What is left is about 18 wake-ups of sleeping threads, near 0.1 ms each on this virtual machine, and one sync. Spinning after each
message would remove many of them, for about 1.8 cores at 50 exchanges a second by estimate. It was not built.

The simulator's loops always count as idle, so every seed takes this path. Without the comparison
(`--remove-rule EARLY_DELIVERY_BELOW_CLOCK`), 24 of the first 153 seeds showed one record at two offsets.

## Removed

Seeds with `partition recover --accept-data-loss` found a wrong answer in 3 of 2,000 runs (421, 717 and 788, at 2c7a11c with a majority
lost in every run). A leader delivered early on the other partition's yes vote, and died before its `DECIDE` was replicated. The other
partition lost its `PREPARE` in the recovery, so the transaction aborted. The follow had then seen a record that never existed, on a
partition that had lost nothing, and skipped the real record at that offset without `HISTORY_CHANGED`.

"The outcome is a fact as soon as the votes meet" holds only while no vote can be lost. Telling such follows needs a change to both
clients. For a gain of at most 1 ms on an idle cluster that was not worth it, so a11be3a reverts dc4529d. The sections above describe
that commit. Stored `ADVANCE_CLOCK` operations still apply.
