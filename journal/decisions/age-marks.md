# Expiry by age marks

## Problem

0.1.0 computed an age as cluster time minus a timestamp. Any step of that time between the two readings became age, and deleted
fresh records and keys ([cluster-time.md](cluster-time.md)). A suspend is such a step with no wrong clock, so no better choice of clock can help.
A partition now measures its own age with monotonic clocks, and logs which timestamp it had completed at which age.

## Options

These failed in the model, of 608 schedules:

| Option | Violation |
|---|---|
| Only leaders measure the age | Each leader change loses some |
| No marks in an idle partition | A restart loses all the idle time |
| Mark the partition's clock, or wait only for publication | A record or key that was pending expires early |
| Let the horizon follow cluster time at a limited rate | It never catches up after downtime |
| Give data of 0.1.0 an age from its timestamps | Fresh records are deleted |

Two simplifications pass all 608 schedules, and the model still detects its 27 mutations with them:

- **Only marks carry the age.** The plan was a field in every entry. A mark is an entry of its own, which replication applies without
  the state machine, so a commit costs nothing more, and old entries keep their layout. A replica takes the age when it applies a mark, so an overwritten entry never counts.
- **A mark raises no clock,** unless a client's submit time is at or above it. An idle partition's marks then repeat one timestamp, its list of marks does not grow,
  and its state machine is not checkpointed again. Marks at first also started the checkpoint timer, and 10 of 20,000 seeds then failed
  the check that an idle cluster goes quiet. A mark now waits for a checkpoint that something else causes, and that check is as strict as before.
  Four more seeds of 15 to 29 nodes failed it: marks grow the log, and without changes each slice's turn ended with a flush, 16 times as many per byte as under load.
  An unchanged node now waits for 16 turns and takes them in one round, which keeps the bound on the replay.

## Idle cost

An idle 0.1.0 wrote nothing. With three nodes and 48 partitions, one node used this in 120 s, at one mark per 10 s. It is one run each on an
overloaded machine, and the newer build has other changes too.

| | CPU | Syncs | Log | All disk writes |
|---|---|---|---|---|
| 0.1.0 | 3.3 s | 0 | 0 | 0 |
| With marks | 4.5 s | 76 | 311 KB | 1.1 MB |

That would be 220 MB of log a day, which a cluster without trims never frees. So the interval doubles while it stays below a tenth of the idle time, up to 640 s, which
by calculation leaves 3.5 MB a day. A restart can lose one interval of age. This backoff is not in the model; fewer marks can only delay expiry.
A node's marks are aligned, so that they share syncs.

## What the tests found

With a restart of the leader every 12 s, a record with a limit of 100 s was still there after 119 s. Each restarted node took its leadership back with the age of a
mark that was up to 10 s old. The interim leader now logs a mark when it starts, if the latest is over 2 s old.

Seeds step any number of clocks by 1 s to 17 years, and half of them use a correction period of 1 to 3 s, so that cluster time follows. `ExpiryWorkload` compares each
expiry with the true time. With expiry by cluster time put back, 25 of 500 seeds reported an early expiry: 12 of a record, 11 of a key and 2 of the horizon. With marks, none did.
