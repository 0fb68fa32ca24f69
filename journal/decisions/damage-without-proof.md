# Damage beside a replica without proof

## Problem

A and B commit an entry while C is away. Damage takes A's copy, and B's disk is rolled back. A still knows that the entry existed, but two rules concluded
that it was never committed, because B and C did not have it:

- `EntryRepair` dropped a hole that no majority reported to have reached.
- A unanimous election ignored the vote floor of a replica that had lost its tables, unless a majority had such a floor.

Both were found by reading. No seed damages one disk and rolls back another, because that is outside P1. When we staged them, both partitions elected a leader without the
acknowledged record (`entryWhoseHoldersAreDamagedAndRolledBackIsGivenUpOnlyByTheOperator`, in `ReplayDamageTest` and `StoreDamageTest`).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Distrust only a disk that a stamp or its continuity file shows to be old | The only witness can be away, and a short rollback has none. That is the mistake in [old-disks.md](old-disks.md) again. |
| Give up the entries above the highest known commit index | An entry records the commit index at its creation, so the last committed entries never look committed. |
| Let a replica with lost tables serve its last entries from the shared log | It would end the wait after store damage, though not after log damage. It needs a repair in which the intact replica fetches. |
| Store each entry's id a second time, in a later write | It would tell what a damaged range hid, but not what a rollback took. It adds to every group commit. |
| **Once damage has taken an entry, count every member without proof as its holder** | Chosen. |

`Configuration.canHaveCommitted` decides for the election, the repair, `status` and `recover`. The repair used to count a plain majority, and `status` had its own copy of the election's
rule, which differed for four voters. Writing the scripts in `ProofTest` showed one more case: one of two voters and a learner are a majority after a promotion that the other voter never saw.

## The price

A rebooted disk looks like one that was rolled back. So a power loss on all nodes, together with damage to an entry that only the leader had, now waits for `trust-disk`. Three scenario tests
had required the group to go on in that case. They now require the wait, its cause in `status`, and no lost record after the command. With extra log damage, store damage and power losses
in every seed, 11 of 1,500 seeds reached that command.

## Accepting the loss

`trust-disk` used to give the damaged replica proof as well. It could then form a majority with the lagging C, and drop entries that B still had. The replica now loses its proof instead,
so the longest remaining log wins. The command also ends the wait after lost tables, which used to need `partition recover`.

## Seeds 28660 and 28923

| Seed | Only copy, damaged on the leader | Hidden at the end of a second replica's log | End of the third log |
|---|---|---|---|
| 28660 | 381 | 380 | 377 |
| 28923 | 76 | 72 to 74 | 56 |

Neither entry was committed, but only the simulator can know that. The second replica cannot tell how many entries its damage hides, so waiting is right. A scenario test runs both
histories, with and without an acknowledgement. The simulated operator now searches every disk for a copy, checks that no majority has proof, and runs the command only if `status` advises it.

That check failed in one more seed. The controller was waiting, and the summary said to wait for a move that could not finish without it. Groups without a leader now come first.
In another, the operator's client had connected to a node whose data could not be opened, and retried `trust-disk` there until its timeout. Such a node now sends the client to its other servers.

## Limit

If the damage hides the last entries of A's log, and no checkpoint names them, no replica knows that they existed, and the longest remaining log wins. Waiting after all damage in a replay
would stop every idle partition for one flipped bit on each of two nodes. Closing this needs the second copy of the ids.
