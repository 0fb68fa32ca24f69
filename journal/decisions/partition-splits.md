# A split drains its partition, and creates two new ids

The steps are in [cluster.md](../../docs/internals/splits.md). This records the rules, where the code departs from its model, and what is missing.

## Problem and options

A cluster that was founded on 3 nodes keeps 48 partitions, so a 49th node leads nothing.

| Option | Verdict |
|---|---|
| Start with 4,096 partitions | In release 0.1.0, three nodes at 5,000 exchanges/s then used about 450 µs of CPU per exchange instead of 204 to 268. |
| Move hash slots between partitions | It needs a second data mover, and a handover of transactions in doubt between two logs. |
| Split without a pause, and let the lower half keep the id | An earlier version of the model passed 10,000 seeds. But every message needs two ranges, and a live transaction can span both halves, which took three more rules. |
| Drain for at most a second, retire the id, and create two ids on the same replicas | Chosen. No logged transaction crosses the split, and votes, watermarks and dependencies keep their ids. |

The price is a copy of the partition's index, a pause of its writes, and no split while one of its transactions is in doubt.

## Rules

These are the rules of the model. The names in brackets are the mutations in `testing/model` that remove the rule. The code replaces rules 7 to 12 [in part](#where-the-code-departs-from-the-model).

### Transactions

1. **Drain first.** The leader fences each new `PREPARE` retryably. It appends `SPLIT` once every transaction is aborted, or is settled and, at a coordinator,
   has its result or is obsolete. A `RESULT` row for each that is not obsolete precedes `SPLIT`. After 1 s it gives up, and tries later.
   [`split_with_transaction_in_doubt`, `split_before_publication`, `split_before_peers_are_durable`]
2. **No leader serves with `SPLIT` in its log,** whoever appended it, and whether or not it is committed. A later leader only commits it.
   [`serve_until_split_commits`, `new_leader_serves_after_split`]
3. **Each child starts as a new leader of the parent's state.** It gets its own streams and keys, and all results, fences, client promises, the horizon, the ceiling and the recovery number.
   A result names no stream, so both children need all of them. [`child_drops_*`]
4. **A message is for one id.** A child never handles one for its parent. [`vote_ignores_destination_id`, `query_ignores_ids`]
5. **A message from an id that is not in the receiver's map is dropped, without an answer.** It does not count for the parent either.
   [`unknown_peer_gets_no_vote`, `vote_ignores_source_id`, `watermark_ignores_source_id`]
6. **When its map changes, a leader recomputes the peers of every transaction that it has not forgotten,** discards the votes of the retired ids, and asks again. [`peers_not_recomputed`]
7. **`VOTES_LAST_FLAG` holds only for the coordinator that the gateway assumed.** The message names that id. A participant whose map has another one votes at once,
   and so does one that learns of the coordinator's split. It then never aborts alone. [`last_voter_ignores_split`, `last_voter_trusts_stale_flag`]
8. **A backup fails if one of its partitions is retired.** Its command then [continues with the children](online-backups.md#splits). [`backup_continues_in_child`]
9. **A recovery from a survivor that lacks `SPLIT` reinstates the parent,** under a higher recovery number, and retires all its descendants. Rule 6 covers that change too.

### Replicas

10. **One durable record replaces the parent by both children.** Their tables are complete and flushed before it. [`install_omits_recent_changes`, `install_before_flush`]
11. **A node keeps a notice for each retired id:** the children, and the index and term of `SPLIT`. It answers the parent's Raft messages with the notice, and sends it to a peer that lacks a child.
    A replica with that very entry then installs the children. [`no_retirement_notice`, `notice_ignores_term`]
12. **A replica without that entry creates empty children,** which vote, do not campaign, and get snapshots. Applying the notices in order skips any number of splits. [`no_empty_child`]
13. **A child inherits proof exactly if the parent replica gained its own before `SPLIT`.** [`child_never_has_proof`, `child_always_has_proof`, `child_inherits_proof_from_after_split`]
14. **The cleaner keeps what any group in the store refers to,** whatever the map says. [`cleaner_follows_map`]

## Counterexamples

P splits into A and B, and X is another partition.

| Rule | Schedule | Result |
|---|---|---|
| 1 | P has logged a commit, and X has only published it. P splits, and the id becomes obsolete. X's next leader asks, and gets a no. | Half visible |
| 2 | A new leader of P commits `SPLIT` and answers a read, while A already commits. | A stale read |
| 3 | A repeated `PREPARE` reaches a child that lacks its result, fence, client promise or horizon. | A duplicate |
| 4 | Coordinator X sends its proposal to its only peer, P. A takes it for the outcome, although B has not voted. | A duplicate |
| 4 | X asks P about a transaction that B has published. A fences it, and X counts that for P. | Half visible |
| 5 | B asks coordinator X, whose map still has P. **`CommitDriver.onVoteForPrepare` answers an unknown peer with a no today.** B aborts. X then learns of the split, receives the delayed yes votes, and commits. | Half visible |
| 5 | X counts A's watermark for P, and forgets a commit that B has not logged. | Half visible |
| 6 | Only X has logged a transaction, and keeps asking P. | In doubt for ever |
| 7 | A transaction writes two streams of P and one of X, so X votes last. Only X logs it. The retransmission makes A the coordinator of B and X. A coordinator with two peers sends nothing before the outcome, and X withholds its vote. | In doubt until another record waits behind it |
| 7 | The same, but the first `PREPARE` reaches X after X has learned of the split, so no change of its map follows. | The same |
| 11 | Of the two running nodes, one has empty children, and the other has `SPLIT` without knowing that it is committed. | Neither group elects |
| 12 | Two replicas install the children, and the third lacks `SPLIT`. No leader of P is left to send it. | One more failure stops both children |
| 13 | A node votes in A, and returns with a disk from before the split. It regains proof in P from three replicas that have not applied `SPLIT`, installs A again, and votes again. | Two leaders in one term |

The first design had only rules 1 to 4, 6, 8, 10 and 13. It recomputed the peers of undecided transactions, which does not help the second schedule of rule 7.

Two expectations were wrong.

- The counterexample of rule 13 had been argued for three replicas, and 14,000 random schedules did not find it. Any contact in a child retires the parent on two of three nodes, so the parent can commit nothing more.
  It needs five replicas, and is scripted.
- In the design without a drain, a watermark for one half that reached a deposed parent made it forget a commit too early. That mutation caused no violation in 700 seeds here, and was removed:
  a parent that has split has only settled transactions. The three mutations about a sibling's rows, and those about the timestamps of conditions, are covered by rule 1 for the same reason.

## What the models checked

`split_model.py` has the commit protocol with conditions, keys, reads, trims, deletes, follows, backups, deposed leaders, stale maps and recoveries with data loss.
`replica_model.py` has three or five replicas with elections, proof, restarts, reboots and old disks.

2,400 new seeds of the first passed, with about 7,800 splits, 12,000 transactions in doubt at a peer, 1,000 released last votes and 300 reinstated parents, scripts included.
48,000 schedules of the second passed, with 24,715 splits, 3,891 disks from before a split and 241 replicas that skipped two. All 34 mutations are detected.
Faults in the commit protocol's own model have needed 35,000 seeds, so this is a search and no proof.

The two models do not run together. Neither has the controller, moves, the store's keys, timelines, dependencies, retention or archived clients. The replica model delays no message.

## Where the code departs from the model

| Model or first plan | Code | Reason |
|---|---|---|
| One log record replaces the parent. Notices and empty children serve replicas that lag (rules 10 to 12). | The sealed parent keeps electing and replicating until the controller retires it. Each child exists from its own first checkpoint on, and the parent stays until both do. | A replica that lags gets `SPLIT` as any entry. There is no new record type, and no second way to commit. A crash leaves the parent or a whole child. |
| Pause the cleaner, copy the tables, and copy the changes at `SPLIT`. | The store mirrors each write of the parent's tables to the children's. | The pause does not grow with the changes, and a split that waits for an hour does not stop the cleaner. A cleaner run that overlaps the end of a mirror releases nothing, and repeats. |
| The `PREPARE` names the assumed coordinator (rule 7). | A last voter votes at once when its peer retires, when the `PREPARE` is repeated without the flag, or when an undecided coordinator asks. | No message changes. |
| Each child gets its own keys (rule 3). | Both get all keys. | A key page is not ordered by stream. The copies expire with the key window. |
| A recovery reinstates a retired parent (rule 9). | Only while the split is pending. Afterwards it builds each lost child from the parent. | See [splits-after-recovery.md](splits-after-recovery.md). |
| The controller starts no split during a backup (rule 8). | It has no such state, and [backups need none](online-backups.md#splits). | |

The gateway ends the follows of a retired id retryably, and the client opens them again at their positions. That reuses the check of a position, in every client.

## What the simulator found

Half of all seeds split, under every other fault, about three times each. For these runs all did.

| Seeds | Failures | Cause |
|---|---|---|
| 1 to 100 | 1 | The controller waited for the children on a dead node that was being removed, and the removal waited for the split. |
| 101 to 700 | 3 | Two nodes crashed: they looked up the placement of a group that was not in their map. Once the simulated operator did not see a child that needed a recovery. |
| 701 to 1,600 | 1 | A stale list of ids in the simulator. |
| 2,001 to 5,000 | 3 | With five replicas and two reboots, only the children could elect. A running voter never got `SPLIT`, and the controller waited for it. It now stops waiting after 10 s. |
| 5,001 to 8,000 | 0 | |
| 8,001 to 11,000 | 1 | An inconsistent store in a partition that did not split. |
| 11,001 to 13,000, with backups | 0 | |

No seed lost an acknowledged write or gave a wrong answer because of a split.

Five rules have a patch in `testing/mutations`. Seeds detect a missing drain, and peers that are not replaced, within 10 seeds. Three minutes of seeds did not detect an answer to an unknown id, so
a test injects that query.

## On real processes

`bin/test-operations split` split all 48 partitions of 3 nodes in 56 s, at 3,000 exchanges/s. The worst delivery took 220 ms, and the p99 of each 5 s was at most 26 ms.

With 2 partitions of 50,000 followed streams each, at 6,000/s, it took 1.0 s. Both children start with empty caches, and every follow opens again. On a machine with four runnable threads
per core, and before a replica checkpointed ahead of the drain, it took 7.5 s.

## What is missing

- Nothing splits a partition because of its load, and nothing merges two.
- The models still have the notices. The sealed parent is checked only by the simulator.
