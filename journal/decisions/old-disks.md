# Old disks: proof instead of a timeout

A disk that was restored from a copy has forgotten votes and acknowledgements. So has one whose last batch is damaged, because
that looks like a torn write. Such a replica must not count until it has caught up.

## What failed first

Release 0.1.0 tried to *detect* an old disk. Peers remembered a stamp (start count, start id, synced position) of each node, and a
node that was behind a stamp quarantined its data. Seed 26742 then lost records to a rollback of 88 ms, less than the interval of
the stamps, so a restarted replica also abstained from elections for 1 s.

We described what was left as a narrow window. That was wrong: the window lasts as long as the third replica has been away. With
C away, A rolled back and B then away, A and C elected a leader and overwrote B. On real processes 260 of 400 acknowledged records
were lost. The simulator could not find it, because it rolled disks back only while all nodes were reachable. We had fitted the
fault model to the mechanism.

| Option | Verdict |
|---|---|
| A stamp in every message, or a longer abstention | The only witness can be away for any length of time. |
| Every restarted replica catches up before it counts | Safe, but a process restart with one replica down would stop the partition. |
| Ask a majority for its log ends | An old disk has an old list of members, so it asks the wrong replicas. |
| Proof, kept across process restarts by a file in memory | Chosen. [cluster.md](../../docs/internals/proof.md) has the rules. |

The price is availability: a reboot while another replica is down now waits. The abstention is gone, so a restart of all
processes is up to 1 s faster.

## Changes to the design

The rules came with a randomized Python model of one group. We changed a copy of it for the five points below, and added two
running copies of one node that take turns at being reachable.

1. **Only votes and grants name the receiver's start.** The design drops every message that was made for another start, which needs a
   handshake inside Raft. But a term has one leading start, so the term already binds acknowledgements to it, and a request that
   reaches a later start is no worse than one sent later. Without the check on votes, the model fails at seed 4,350.
2. **A grant is its own message,** sent after the replica has acknowledged the entry. Appends stay as they were.
3. **Proof floors.** The entry that gives proof is a configuration, which holds the lowest valid proof of each member. When a copy
   gets proof, the original's is void at every replica that has the entry. As part of the configuration, the floors are in
   checkpoints and snapshots with no further code. Without them the model fails at seed 101.
4. **After a unanimous election, the first commit needs every member that had proof.** We found this by reasoning, and the model
   confirmed it with a script and at seed 6,442. A' (a copy), B (rebooted) and C elect B. A' and B commit. C never gets the floor,
   and forms a second majority with the original A.
5. **A founder has proof if its continuity is unbroken since its disk was empty.** The design has `init` register start ids. A disk id
   that this start created cannot have a past, so no metadata is needed. A founder that restarted before `init` has no proof, which
   matters only if another founder dies during `init`.

Two drafts of these changes failed in the model:

| Seeds | Violation | Cause and consequence |
|---|---|---|
| 1 of 4,000 | A leader lacked a committed entry | `trust-disk` on an intact replica that lacked the floor, while the superseded original ran. It is now a stated limit of that command, and the model no longer trusts while two copies run. |
| 3 of 30,000 | The same | In the seed that we traced, a replica voted without proof while a grant was waiting for its sync, so point 4 skipped it. A grant now takes effect at once, which point 2 allows. |

The final rules had no safety violation in 40,000 seeds. Two seeds failed the liveness check. In the one that we traced, a learner
won the model's random order of campaigns again and again; in the product learners campaign last.

`ProofTest` runs every script and availability case of the model against the Raft core, and `RandomizedRaftTest` adds reboots,
rollbacks and copies.

## Continuity

- The synced position is recorded in `LogSync`, before the tasks that acknowledge it. That is one store to memory per loop and sync.
- The design also records the store's flush sequence, because a snapshot becomes durable without a log write. We record the
  snapshot's index in the group's slot instead. It needs nothing from the store, and costs only that group its proof.
- The start id is in the identity file, which a start already wrote.
- The first version took a lock, which `ArchitectureTest` forbids on loops. Each loop now has its own position.

## Stamps

Stamps remain for a rollback that includes the machine's memory, and so that `trust-disk` can refuse a disk that is known to be
old. They are saved in the identity file, once a second and only after a change; the store would have made a table file for each
save. A node now continues under its id after a rollback, so its stamp also says up to which start it knows of the loss.
Otherwise each witness would report the same rollback again.

## A bug that the simulator found

A learner that was removed and added again within one term never got proof: the leader still had its first request, whose entry
was below the new floor. About 1% of the seeds hung. The model keeps floors of former members, so it could not show this.
