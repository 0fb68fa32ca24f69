# Opening the data of release 0.1.0 under the one-round protocol

## The problem

An entry of release 0.1.0 holds requests. Every replica computed the vote, the proposal and the offsets when it applied
the entry. A new entry holds results. After a crash, the replicas of one partition have different checkpoints and
different log tails, and other partitions have already acted on votes that only the old rules can reproduce.

## Options

| Option | Verdict |
|---|---|
| Require a clean stop | A crashed cluster would need the old release once more, and a clean stop does not resolve a transaction whose peer is down. |
| Convert each data directory offline | One node knows neither which entries of its tail are committed, nor the other partitions' votes. |
| Let the new leader log the unfinished transactions again | It must read and copy their payloads, and can fail between two entries. Followers still need the old rules. |
| Replay old entries, and convert in memory at the first new one | Chosen, and the only one built. |

Raft settles the tails as after any crash. A replica converts when it applies the first new entry or starts to lead. No old entry
can commit after either, so all replicas convert the same state. Both protocols take the logged votes as the decision, so an
old transaction in doubt is an ordinary inherited one. The data path pays two comparisons per entry.

Three details needed a decision.

- An old successor could be in the log while it waited for its predecessor. The new protocol has no such state. Its vote has not
  left the partition, so the conversion aborts it, and its client retries.
- A long replay needs checkpoints to release memory, so the old state value is still written until the conversion.
- The hash by which replicas are compared has a new formula, and replicas start their replay at different entries. The conversion resets it.

## Checks

Each run killed three nodes of release 0.1.0 under load, after pausing them one by one. The load had keys, cursors,
compare-and-set, a delete, up to six streams in a transaction, and names that start with `{`.

| Run | Transactions | Unanswered at the kill | Unfinished parts; of those, waiting | Result |
|---|---|---|---|---|
| The archive of `KilledReleaseTest` | 920 | 204 | 84; 8 | Passes |
| The same test at 3,000/s for 20 s | 61,200 | 634 | 127; 24 | Passes |
| Python clients of 0.1.0 keep running across the upgrade | 26,800 | 404 | not counted | Every transaction got a result, and the 63,741 records equal those results. |

In the first two, temporary logging showed that the three replicas of each partition started from different checkpoints and converted to
the same bytes. It also showed that each old state value encodes back to itself, apart from the hash.

No real run reached the old limits of 100,000 pending writes or 1,024 cursors, which the replay also reproduces.
