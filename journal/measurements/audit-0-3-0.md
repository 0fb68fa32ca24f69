# Audit of release 0.3.0

A model that wrote none of the product's code listed the manual's promises, recorded real clients on real nodes under faults, and checked the records. The lists are model-labelled.

## Result

No run lost an acknowledged record, stored one twice, or showed part of a transaction. One bug broke a promise, and is fixed. The last runs used 696128c4, the final code of the server and the clients.

**The TypeScript client could reorder a sender's transactions under a quota.** Since 1e917c61 it dropped a refused transaction together with its successors. A successor whose call had already ended with `TIMEOUT` kept its error for the next call. A program that committed A, B and C again in their order, as the manual says, therefore stored A, C and B. That showed in two of two scripted tries, and not without B's timeout. With random keys and timeouts, it affected 10 of 60 senders, and none of 60 each in Java and Python. 15cb5105 fixed it, and both checks pass on 696128c4.

These results are not clean passes:

| Observation | Explanation | Evidence |
|---|---|---|
| In two runs, 5 of 625 inputs of a consumer group got no reply. | Their inboxes had expired under the load's own rule `--max-idle 25s`, which the manual permits. Those runs were so short of CPU that hosts timed out repeatedly. Why each input waited for 25 s was not traced. | Each inbox was expired, and a host logged the skip of three of the inputs. Four later runs with `--max-idle 1h`, two of them with the same settings and seeds, answered all 5,260 inputs. They had more CPU. |
| The run of all the audit's faults stopped at its 31st of 53, because a node was not healthy within 90 s. | It was still repairing damage. Its scrub of 700 MB ended after 117 s. The overload's records had enlarged the log, so that fault now deletes them. | Its next pass logged no damage. |
| That run reported `P1.lost` for two transactions. | They were acknowledged as the recorder stopped, so no follow or final read saw them. | A restart of that cluster had all ten records at their acknowledged offsets. |
| One run broke `availability`, with commits of up to 7 s during a drain. | The nodes had just started. The first commits, before any fault, were as slow. | The median fell to 50 ms within 30 s. The run was not repeated. |

## Method

Two recorders with separate checkers ran against unchanged builds. Each node had its own network namespace.

- **The audit** is `testing/audit/run`, whose rules [an earlier page](audit.md) describes. It now also records the TypeScript client, and gives every third stream and two clients a placement key. It has five new faults: `split-in-outage`, `quota-in-outage`, `backup-in-outage`, `group-in-outage` and `slow-disk-overload`. A restored backup counts as a snapshot of the original at its timestamp, so the rules for snapshots and divergent records apply to it.
- **The mixed load** is a set of scripts that are not in this repository, because they would repeat the audit's checker. Unlike the audit, it runs all features at once, while faults come every few seconds:
  - Java, Python, TypeScript (also through the WebSocket tunnel) and HTTP commit, follow, read, list and trim, with placement keys and with and without zstd. They use timeouts from 50 ms, cancellations, `failFast`, repeated keys, and clients that abort.
  - A consumer group has one host in each language. The hosts are killed, stopped and paused.
  - A model predicts closes, metadata, trims in transactions, idle expiry, positions by time, and four prefix follows.
  - Splits, backups and changes of quotas run in loops. The last backup is restored into a new cluster while nodes are killed, and its records, cursors and keys are compared with the history.
  - Two tenants exceed a rate and a size. With TLS, three tokens at a time expire after 3 to 9 s.
  - An overload is `tandem bench` with phases of 5 s at 1/30, 1/6 and all of its peak rate, and with its own check. A preloaded library adds 30 to 80 ms to each sync. Merges and separations of loops are counted from outside, as changes in the number of a node's loop threads that ran in 100 ms.

**The machine was shared, and its load average was 45 to 190 on 32 cores.** A node's start took up to 13 s. So these runs say nothing about speed, and an overload was mostly a lack of CPU.

## Runs

### The audit

All runs had TLS and tokens, and no warm-up.

| Commit | Nodes | Faults | Committed | Result |
|---|---|---|---|---|
| fe69b6f5 | 3 | The five new ones | 61,960 | The recorder's own client did not reopen a follow after a split, as the protocol requires. No other rule failed. |
| 4243c460 | 4 | Split, quota, backup, group, `membership`, `leader-changes`, `restart-under-curl` | 30,449 | `availability`, as above |
| 18c93326 | 3 | 31 of all 53, with seed 7 | 213,045 | Stopped as above, without a final read. No other rule failed. |
| 696128c4 | 3 | The five new ones, `rollback-in-outage`, `revoke-in-pause` | 64,258 | Passed |
| 696128c4 | 4 | `kill`, `kill-under-curl`, `block-outgoing`, `move-back`, `damage-two-stores`, and damage, a wipe and an unmounted disk in an outage | 36,792 | Passed |

### The mixed load

Each run drew faults for 75 to 100 s from the listed kinds, and not every kind came up in each. "Stop" is SIGTERM, and a cut drops packets silently. Most runs with splits or backups had segments of 2 MiB, checkpoints every 2 or 3 s and a small cache of streams. A split waits while a replica is down, so few finished in the slowest runs.

| Commit | Nodes | Setting | Faults | Acknowledged | Result |
|---|---|---|---|---|---|
| 169d3b03 | 4 | TLS, splits, backups, quotas | Kills of one or two, stop, pause, cut | 16,089 | History correct; the scripts for tenants and the restore had errors |
| 169d3b03 | 3 | Slow syncs, overload of 60,000/s; 80 merges | Kill | 36,271 and 797,650 | Passed |
| 169d3b03 | 3 | TLS, quotas, warm-up | Kills of one or all, stop, reboot, pause, cut | 78,125 | History correct; the script for tokens had an error |
| 169d3b03 | 3 | Slow syncs, overload, TLS, splits, backups, quotas; 87 merges | Kill, pause | 17,126 and 365,810 | Passed |
| 190d3a89 | 6 | Quotas | Kills or cuts of two, pause | 36,239 | Passed |
| 190d3a89 | 3 | Splits, backups | Damage to one node's log and store, kill, pause | 31,633 | Passed |
| 4243c460 | 6 | Bursts of 9,000/s | Kills or cuts of two, pause | 53,402 and 269,413 | Passed |
| 4243c460 | 4 | TLS, archive, splits, backups, quotas | Kill, long outage, stop, wipe, drain, join | 88,469 | Passed |
| 4243c460 | 4 | TLS, splits, backups, quotas | Kills of one or two, stop, pause, cut | 94,368 | Passed |
| 4243c460 | 3 | Records of up to 1.5 MB, splits | Kills of one or all, old disk, slow link | 46,229 | Passed |
| 69e09eff | 3 | TLS, quotas, warm-up | Kills of one or all, stop, reboot, pause, cut | 65,692 | Passed |
| 69e09eff | 4 | TLS, archive, splits, backups, quotas | Long outage, stop, wipe | 18,078 | Four expired inputs |
| 696128c4 | 3 | Slow syncs, overload, TLS, splits, backups, quotas; 198 merges | Kill, pause | 14,768 and 326,041 | Passed |
| 696128c4 | 4 | Slow syncs, large records, TLS, splits, backups, quotas | Kills of one or all, stop | 5,505 | One expired input |
| 696128c4 | 4 | The same with `--max-idle 1h`; 162 merges | Kills of one or all, stop, cut | 29,861 | Passed |
| 696128c4 | 4 | TLS, splits, backups, quotas | Kills of one or two, stop, pause, cut | 52,758 | Passed |
| 696128c4 | 6 | Bursts of 9,000/s | Kills or cuts of two, pause | 34,019 and 269,681 | Passed |
| 696128c4 | 4 | TLS, archive, splits, backups, quotas | Kill, long outage, stop, wipe, drain, join | 93,207 | Passed |

A second number is the benchmark's. In the three overloads with slow syncs, it offered 24,000 exchanges/s on average and committed only 450 to 2,000 during its phases. The runs cannot separate the product's share of that from the machine's. The violations that [an experimental build](../decisions/duty-cycle.md) once reported under overload did not appear, and remain unexplained.

### Single questions

| Commit | Question | Result |
|---|---|---|
| 169d3b03 | Does an expired token work anywhere, also just after a restart of all nodes? | No, on one node and on three. Metrics, status, listings, reads and commits got 401. Idle follows ended at the expiry. A starting node answered 503, and then 401. |
| 169d3b03 | Is a commit that is in flight at an expiry reported as failed, but stored? | No, in three rounds each of Python, TypeScript, HTTP and `tandem commit`, with 437,000 acknowledged commits. |
| 169d3b03 | Do 3,000 expiring tokens disturb another token? | No. Its slowest commit took 55 ms, and a deleted token was refused. |
| 169d3b03 | Does a full quota turn a group's inputs into dead letters? | No. The hosts of all three languages waited for 140 s, served their other inboxes, and then replied once to each input. |
| 169d3b03 | Do quotas, which divide retention's ranges, change what five nested rules trim? | No, in 12 rounds with 36 changes of quotas and two splits. Each quota's use was within 1% of the records' size. |
| 190d3a89 | Do the TypeScript client's shared buffers change any data? | No. 24,021 records with random sizes, text, headers and 64-bit cursors were equal in TypeScript, through the tunnel, and in `tandem read`. |
| fe69b6f5 | Do a trim, a delete, a trim in a transaction, `--max-age` and `--max-idle` free `--max-stored`? | Yes. Archived and restored records count. |
| 18c93326 | Does SIGTERM during the warm-up harm a node? | No. In 14 stops, 12 of them during the warm-up, it exited with 0, kept every record, and listed no stream of the warm-up. |

### Not covered

Power loss, S3, browsers, Kubernetes, upgrades from earlier releases, the status page, erasure, memory limits, more than six nodes, and peak rates. The column "Checked by" below says which of the new promises had no check here.

## New and changed promises

The sources are the pages under `docs/` of release 0.3.0. "Audit" and "mixed" are the two recorders, and "single" is a question above. A row replaces the one of [the earlier list](#the-promises-at-commit-8fe76806) with its id.

### Commits, reads and follows

| Id | Promise | Source | Checked by |
|---|---|---|---|
| C13 | Two clients' transactions without a shared stream are ordered only if the second client has seen the first. | guide/guarantees.md | Audit |
| C14 | A cloned or reverted client keeps each copy's transactions atomic, and neither copy gets the other's result. | guide/guarantees.md | None |
| K9 | `traceparent` and `tracestate` are no content of a key, and `KEY_MISMATCH` has all offsets of the original or none. | guide/guarantees.md | Audit, for the offsets |
| K10 | The key window and the retry window belong to the cluster, and a keyed transaction commits only in its grace period. | guide/guarantees.md | None |
| R2 | A `stat` of several streams is one snapshot. | guide/guarantees.md | Audit, mixed |
| R8 | A stored `OFFSET@HISTORY` resumes after exactly that record, or fails with `OFFSET_TRIMMED` or `HISTORY_CHANGED`. | guide/guarantees.md | Audit and mixed, for resumes |
| R13 | All pages of a listing are one snapshot, but can show later trims and deletes. | guide/guarantees.md | Mixed |
| R14 | A prefix follow delivers every readable stream with the prefix, later ones included, and resumes from positions. It reports a trim that overtakes it. | guide/guarantees.md | Mixed |
| R15 | A read can start and end at a time, and a prefix read is one snapshot. | reference/commands.md | Mixed |
| R16 | `lag` lists the streams that are furthest ahead of a cursor. | reference/commands.md | Mixed, single |
| J3 | Closing a client waits for its unfinished commits, and `abort` fails them with `CLIENT_CLOSED`. | guide/java-client.md | Mixed, for the outcomes |
| J5 | A dropped transaction stops its sender until it is committed again or discarded, so nothing overtakes it. | guide/java-client.md | Mixed |
| J12 | With `failFast`, a commit to an unavailable partition or beyond a quota fails at once, and its sender goes on. | guide/java-client.md | Mixed, for the outcomes |
| H1, H4 | Every HTTP commit needs an idempotency key, and a repeat at any node stores nothing twice. | guide/http.md | Audit, mixed |
| H14 | HTTP keeps the order within one request, and beyond it with `seen_timestamp`. | guide/http.md | Audit |
| H15 | Viewers have a limit of their own, and do not block reads or commits. | guide/http.md | None |
| W1 | The TypeScript client keeps one connection, commits a sender's transactions in call order, and stores nothing twice. | guide/typescript-client.md | Audit, mixed |
| W2 | After `TIMEOUT` or `QUOTA_EXCEEDED`, the same object waits for the same outcome. A known failure has written nothing. | guide/typescript-client.md | Audit, mixed |
| W3 | Its follows have no gap or duplicate, and its reads and listings are snapshots, also over a WebSocket. | guide/typescript-client.md | Audit, mixed, single |

### Placement, compression and streams that end

| Id | Promise | Source | Checked by |
|---|---|---|---|
| N1 | A placement key changes only the speed. All streams with one key are in one partition, and the client moves to its leader. | guide/placement-keys.md | Audit and mixed, for the guarantees |
| N2 | Readers get the original bytes, and a key matches, whatever the compression. | guide/compression.md | Mixed |
| N3 | A close, metadata, a trim and a cursor's removal commit with their transaction, or not at all. | guide/stream-life-cycle.md | Mixed |
| N4 | Every append after a close fails with `STREAM_CLOSED`, and a follow ends normally after the last record. | guide/stream-life-cycle.md | Mixed |
| N5 | `--max-idle` expires only a stream that no transaction has changed for that long, and reuses no offset. | guide/retention.md | Mixed |
| N6 | A removed record leaves every running node's disk within `erase-deadline`. | guide/retention.md | None |
| N7 | A split changes no guarantee, and goes on if its command is interrupted. | operations/growth.md | Audit, mixed |

### Consumer groups

| Id | Promise | Source | Checked by |
|---|---|---|---|
| G1 | Each input's transaction commits exactly once, and a paused host commits nothing after a takeover. This replaces J11. | guide/consumer-groups.md | Audit, mixed |
| G2 | An inbox's inputs are handled in order, and hosts in different languages can share a group. | guide/consumer-groups.md | Audit, mixed |
| G3 | An outage is no failed attempt, and a handler that waits affects only its inbox. | guide/consumer-groups.md | Mixed, single |
| G4 | After `max_attempts` failures, an input moves to the dead-letter stream. | guide/consumer-groups.md | None |

### Backups and the archive

| Id | Promise | Source | Checked by |
|---|---|---|---|
| A1 | A backup is the cluster at one timestamp. It has every transaction that was acknowledged before its start, and none in part. | operations/backup.md | Audit, mixed |
| A2 | It has archived records, cursors, keys, quotas and rules, and restores into a cluster of any size. | operations/backup.md | Mixed, single |
| A3 | `create` continues through a node's failure, and an interrupted `create` can be repeated. `verify` reads every byte. | operations/backup.md | Audit and mixed, without damaged objects |
| A4 | Reads, follows, positions, retention and backups work on archived records as before. | operations/archive.md | Mixed, with a directory |
| A5 | Commits go on while the archive is down, and `status` warns. | operations/archive.md | None |

### Quotas and tokens

| Id | Promise | Source | Checked by |
|---|---|---|---|
| Q1 | A transaction beyond a quota is refused whole, with the retryable `QUOTA_EXCEEDED`. A slowed sender keeps its order. | operations/quotas.md | Audit, mixed |
| Q2 | A retry of a committed transaction gets its original result, also under a full quota. | operations/quotas.md | Audit, mixed |
| Q3 | A rate's average holds, whichever nodes the tenant uses. | operations/quotas.md | Mixed: at most 98 records/s under a limit of 100 |
| Q4 | Writes pass `--max-stored` for at most about 1.2 s, unless the controller has no leader. A trim or a delete frees it. | operations/quotas.md | Mixed, single. The excess reached 27%, or about 2 s of writes, in runs with node faults. |
| S7 | Once `token revoke` has returned, no later request changes anything, also at a node that was paused or cut off. | operations/security.md | Audit |
| S12 | At a token's expiry, every node closes its connections, and delivers no further record. | operations/security.md | Mixed and single. In one run, a delivered record's timestamp was 20 ms after the expiry. Timestamps can be 100 ms ahead after an election. |
| S13 | A node that has just started refuses a token with a lifetime until it has confirmed the time. An expired name can be used again. | operations/security.md | Single |
| S14 | A restore or a recovery that can lose revocations suspends all tokens. | operations/security.md | None |

### Operation

| Id | Promise | Source | Checked by |
|---|---|---|---|
| F22 | A slow node hands over its leaderships and clients, and a wrong guess costs no answer. | internals/liveness.md | Mixed, for the answers |
| F23 | The warm-up is private to its process. | reference/configuration.md | Mixed, for the answers |
| F24 | Loops move between threads without an effect on answers. | internals/cycle.md | Mixed |
| M2 | An empty node joins only the cluster that `cluster-id` names. | operations/setup.md | Audit and mixed, for the join |
| M17 | An upgrade from 0.2.0 or earlier needs a stop of all nodes, and keeps the data. This also replaces I6 and I7. | operations/upgrade.md | None |
| M18, M19 | A moved or copied directory needs `disk set-cluster`. A copy never exchanges data with its original. | operations/moving.md | Audit, for a copy |
| O9 | `/live` and `/rejoined` tell a supervisor and a rollout when to act. | reference/metrics.md | None |
| O10 | The status page shows a stream's name only to a token that may read it. | operations/status-page.md | None |

The exceptions E1 and E4 no longer apply. Of E19 remain trusted nodes, unencrypted disks and the lack of certificate revocation, and of E20 the full stop for an upgrade and the need for the controller. The [guarantees](../../docs/guide/guarantees.md#what-is-not-promised) and the [known issues](../../docs/reference/known-issues.md) have today's exceptions.

## The promises at commit 8fe76806

This is the earlier list, with its sources as they were named at that commit. "Requirements" are the customer's. Its contradictions concern pages that have since been rewritten, and were not examined again.

### The requirements

| Id | Promise | Source |
|---|---|---|
| B1 | An acknowledgement means that a majority of each touched partition's replicas hold the append. | Requirements, Promises |
| B2 | Acknowledged records survive any minority of crashes. | Requirements, Promises |
| B3 | A transaction's records become visible in all its streams or in none, and no reader ever sees uncommitted data. | Requirements, Promises |
| B4 | Every follow sees contiguous offsets with no gap or duplicate, also after reconnecting from its last offset. | Requirements, Promises |
| B5 | There is one connection per client and one per node pair, never a socket per agent or follow. | Requirements, Promises |
| B6 | Memory per follow stays under a fixed budget: 40,000 follows on one connection at 1 KB each is fine, and 50 KB each is not. | Requirements, Promises and What breaks at scale |
| B7 | Under overload or partition, a refusal is a retryable error, and retrying never creates a duplicate. | Requirements, Promises |
| B8 | Minority sides never accept writes. | Requirements, Promises |
| B9 | One stalled follower among 10,000 on a shared session neither delays the other 9,999 nor starves commits. | Requirements, What breaks at scale |
| B10 | A coordinator's death mid-commit, with retries, leaves no duplicate and no half-visible exchange. | Requirements, What breaks at scale |
| B11 | The system is written in Java, serves 300,000 streams on 48 nodes with 2 KB results, and runs with many nodes per machine on up to 1,000 small machines. | Requirements, second and last paragraphs |

### Commits and outcomes

| Id | Promise | Source |
|---|---|---|
| C1 | A committed result means that the records are fsynced on a majority of each touched partition, and visible at the returned offsets. | docs/guarantees.md, P1 and Outcomes of a commit |
| C2 | Once anyone has seen one record of a transaction, a read of any of its streams includes the transaction, or waits. | docs/guarantees.md, P2 |
| C3 | A transaction has one timestamp and each stream is sorted by (timestamp, transaction id), so any two streams agree on the order of shared transactions. | docs/guarantees.md, P3 |
| C4 | One client's transactions for one sender keep their submission order, pipelined or not, unless `ordered` is false. | docs/guarantees.md, P3; docs/java-client.md, Commits |
| C5 | A transaction is ordered after everything its client had seen, and after every transaction on a shared stream that was acknowledged before its submission. | docs/guarantees.md, P3 |
| C6 | A retry never creates a duplicate, and a transaction id can be resolved for the retry window (1 hour by default). | docs/guarantees.md, P5 and Outcomes of a commit |
| C7 | A failed outcome means that nothing was or will be written. | docs/guarantees.md, Outcomes of a commit |
| C8 | A client that dies mid-commit leaves no partial transaction and affects no other client. | docs/guarantees.md, Under faults |
| C9 | If a client sends one sequence with two contents, each content is visible in all its streams or in none. | docs/guarantees.md, Under faults |
| C10 | Each `COMMIT` frame gets exactly one `COMMIT_RESULT`, which is `EXPIRED` if its submit time is over a day ahead. | docs/protocol.md, Commits |
| C11 | A transaction in doubt holds up only its own streams, and only while another of its partitions has no leader. | docs/guarantees.md, What is not promised; docs/architecture.md, Commit protocol |
| C12 | In a two-partition transaction without a predecessor, a receiver that lacks the coordinator's vote aborts after 200 to 300 ms if a committed record waits behind it, unless it inherited the transaction. | docs/architecture.md, Commit protocol |

### Conditions and keys

| Id | Promise | Source |
|---|---|---|
| K1 | A repeat of a sender's idempotency key from any client writes nothing and returns the original offsets as a duplicate, for the key window (24 hours by default). | docs/guarantees.md, P5 and Outcomes of a commit |
| K2 | A key is scoped to its sender, and is remembered through trim, delete, restart and the dropping of key filters. | docs/guarantees.md, Conditions; docs/storage.md, Idempotency keys |
| K3 | The same key with other content fails with `KEY_MISMATCH`, which carries the original result. | docs/guarantees.md, Conditions |
| K4 | A record with an expected offset gets exactly that offset, or the transaction fails with the actual next offset. | docs/guarantees.md, Conditions |
| K5 | A cursor is a 64-bit value that starts at 0, a stream has at most 1,024, and a steady flow of checks cannot starve a set. | docs/guarantees.md, Conditions |
| K6 | A condition never waits for a lock, and sees the effects of its sender's earlier transactions, pipelined or not. | docs/guarantees.md, Conditions |
| K7 | A final failure (failed condition, used key, deleted receiver) neither aborts nor delays the sender's later transactions. | docs/guarantees.md, Conditions; docs/java-client.md, Commits |
| K8 | Clients that compete for one cursor or next offset take turns, and a loser that gives up delays the winner by 100 ms, at most once a second. | docs/guarantees.md, Conditions |

### Reads, listings and follows

| Id | Promise | Source |
|---|---|---|
| R1 | A read of up to 100,000 streams returns the records, first offsets and cursors of one timestamp, or fails; it never passes off a part as the whole. | docs/guarantees.md, P2 and Trims and deletes; docs/java-client.md, Reads and other requests |
| R2 | `stat` is linearizable for each stream. | docs/protocol.md, Requests |
| R3 | A listing returns names in ascending byte order, in pages of up to 10,000, and many concurrent listings do not stall commits. | docs/commands.md, Streams; docs/java-client.md, Reads and other requests; CHANGELOG.md, Fixed |
| R4 | Offsets start at 0, and a follow sees each once and in order, across reconnects, failovers and moves between gateways. | docs/guarantees.md, P4; docs/cluster.md, Clients and gateways |
| R5 | A trimmed offset fails a read or follow with `OFFSET_TRIMMED` and the first offset, and is never skipped silently. | docs/guarantees.md, P4; docs/java-client.md, Reads and other requests |
| R6 | The caught-up event comes once, after every record acknowledged before the follow was opened, also across reconnects. | docs/guarantees.md, Follows that resume; docs/protocol.md, Follows |
| R7 | A running follow never continues or goes silent on a re-created cluster; it ends with `WRONG_CLUSTER` or `UNAUTHENTICATED`. | docs/guarantees.md, Follows that resume; docs/java-client.md, Follows |
| R8 | In every client and over HTTP, a stored offset with a history gets `HISTORY_CHANGED` on another cluster or after a recovery with data loss. | docs/guarantees.md, Follows that resume; CHANGELOG.md, Added |
| R9 | A stalled follow or client delays no other follow and no commit, and catching up makes no other follow fall behind. | docs/guarantees.md, P7; docs/architecture.md, Follows |
| R10 | A leader with a slow disk does not stop follows of other partitions from catching up. | CHANGELOG.md, Fixed |
| R11 | A start position is resolved once, a follow from past the tail waits, and a read from a negative cursor gets `INVALID_REQUEST`. | docs/java-client.md, Follows; docs/commands.md, Reading; CHANGELOG.md, Fixed |
| R12 | A record is sent only while the follow's record credit, its byte credit and the connection's credit are all positive. | docs/protocol.md, Follows |

### Trims, deletes, retention and time

| Id | Promise | Source |
|---|---|---|
| T1 | A trim does not disturb a read that has begun, or the start of a follow from `earliest`, `last` or a cursor, for up to 30 s (less after a leader change, delete or reclaim). | docs/guarantees.md, Trims and deletes |
| T2 | A delete is permanent: later appends fail with `STREAM_DELETED`, and the next offset, cursors and keys stay. | docs/guarantees.md, Trims and deletes |
| T3 | A delete ends a follow that has had every record with `STREAM_DELETED`, and one that is behind with `OFFSET_TRIMMED`. | docs/guarantees.md, Trims and deletes |
| T4 | Deleting a name that never had a record or cursor fails with `STREAM_NOT_FOUND`, and leaves it usable. | docs/guarantees.md, Trims and deletes |
| T5 | A trim or delete whose retransmission is refused reports an unknown outcome. | CHANGELOG.md, Fixed |
| T6 | Only a rule that `retention list` shows can trim, even after a change timed out, and only the longest matching prefix applies. | docs/retention.md, introduction and Changing a rule |
| T7 | Once `retention set` has succeeded, nothing is trimmed that the new rules keep. | docs/retention.md, Changing a rule |
| T8 | `--max-bytes` keeps at least that size over the whole prefix, and trims a record only if that many newer bytes were stored at one moment. | docs/retention.md, Limits |
| T9 | `--max-stream-bytes` trims each stream to at most that size, once its records are in a checkpoint (up to 30 s) and the controller has a leader. | docs/retention.md, Limits |
| T10 | `retention set` keeps unnamed limits unless `--replace` is given, and refuses a size or duration without a unit, and a `*` without `--literal-prefix`. | docs/retention.md, Changing a rule; docs/commands.md, Streams |
| T11 | No wrong wall clock or suspend makes a record or key expire early, or stops commits. | docs/time.md, introduction |
| T12 | Without faults, expiry is late by at most 2 s or 1% of the limit, whichever is more. | docs/time.md, What you will notice |
| T13 | A partition's timestamps always increase, also across restarts, and clients cannot move cluster time. | docs/time.md, Cluster time |
| T14 | Timestamps are at most 100 ms ahead of cluster time after a leader change, and are behind for at most ten minutes after a suspend. | docs/time.md, What you will notice |

### Faults of nodes, networks and disks

| Id | Promise | Source |
|---|---|---|
| F1 | When a node is killed, its partitions elect leaders, its clients move, and transactions in flight complete, or abort and are retried. | docs/guarantees.md, Under faults |
| F2 | A paused or silently cut replica peer counts as dead after 400 to 650 ms (at most 900 ms by default), and failover follows. | docs/cluster.md, Failure detection |
| F3 | During a fault of one node, no commit of the Java or Python client waits for 5 s. | docs/testing.md, On separate machines |
| F4 | A minority of a partition's replicas never commits, and a node cut off from most of the cluster refuses new writes within 2 s and sends its clients away. | docs/guarantees.md, P8; docs/cluster.md, Failure detection |
| F5 | With one link down, the pair's session goes through one third node (unless `no-relay`), and returns to the direct link, which is probed about once a second. | docs/guarantees.md, Under faults; docs/sessions.md, Relay |
| F6 | After power loss on all nodes, every acknowledged record is there, and a partition serves once all its replicas are back. | docs/guarantees.md, P1 and Under faults |
| F7 | A process restart keeps its proofs, and one machine can reboot without an operator; a reboot while another replica is down makes shared partitions wait, and `status` names the awaited node. | docs/cluster.md, Restarts, reboots and old disks |
| F8 | A rolled-back or copied disk, or a damaged last write, loses no acknowledged record even while another replica is away; the node keeps its id and counts only after catching up. | docs/guarantees.md, Under faults; CHANGELOG.md, Fixed and Upgrading from 0.1.0 |
| F9 | The loss of a minority of a partition's disks loses no acknowledged record; an empty disk joins under a new id and gets exactly the old replicas. | docs/guarantees.md, P1; docs/operations.md, Replacing a disk |
| F10 | A start on an unmounted volume does not retire that volume: mounted again while its id is listed as `replaced`, it takes back its address and replicas. | docs/cluster.md, Identity; docs/operations.md, Replacing a disk |
| F11 | A damaged record is never served, and is fetched from another replica when read or scrubbed (after each start, then every 24 hours). | docs/guarantees.md, Under faults; docs/storage.md, Scrub |
| F12 | Flipped bits, read errors and missing segments in the log neither stop nor quarantine a node, and replicas repair each other even if all are damaged at different entries. | docs/storage.md, Repair of the log |
| F13 | If no copy is left of an entry that may have been committed, the partition waits for an operator and `status` says so. | docs/storage.md, Repair of the log; docs/operations.md, Damaged disks |
| F14 | A node repairs a flipped bit or 64 KiB of consecutive sectors per 2 MiB of a store file by itself, and after larger damage keeps its id and rebuilds only the affected replicas. | docs/storage.md, Repair of the store |
| F15 | With both copies of `format`, `metadata` or `manifest` lost, a node keeps running, and quarantines its data only once every partition has a caught-up majority without it. | docs/storage.md, Repair of the log |
| F16 | A sync that hangs for 2 s makes the node give up its leaderships, a failed write or fsync stops it, and an inaccessible file stops its start without quarantine. | docs/cluster.md, Failure detection; docs/storage.md, Faults |
| F17 | Below the disk reserve, commits (also cursor-only ones) get `DISK_FULL`, while reads, trims, deletes, retention and recovery go on. | docs/guarantees.md, Under faults; docs/storage.md, Full disks |
| F18 | A node starts on a disk with no free byte, and a trim or delete then frees space. | docs/storage.md, Full disks |
| F19 | A crash or lost sender during a snapshot leaves the old replica whole, and a large snapshot does not stop the leader. | docs/storage.md, Snapshots; CHANGELOG.md, Fixed |
| F20 | An undecodable message from a peer resets only that session, and does not stop the node. | docs/sessions.md, Guarantees |
| F21 | Restarts, elections, commits, tokens and `status` work while the controller is down. | docs/cluster.md, Metadata and the controller; docs/security.md, Tokens |

### Membership and operator commands

| Id | Promise | Source |
|---|---|---|
| M1 | `cluster init` works at any node, returns only when every node serves, and fails on a repeat with other `--partitions` or `--replicas`. | docs/cluster.md, Forming and joining; docs/commands.md, Clusters |
| M2 | `cluster init` refuses while a join address of the root does not answer, forms no second cluster beside a member that an empty node has seen, and is never advised where data may exist. | docs/cluster.md, Forming and joining; CHANGELOG.md, Fixed |
| M3 | A joining node gets replicas until counts differ by at most one, as zones allow, and a cluster that began with one or two nodes grows to three replicas. | docs/cluster.md, Placement; docs/commands.md, Clusters |
| M4 | Replicas are spread over zones as evenly as their sizes allow, and a node with three times the mean number gets no more. | docs/cluster.md, Zones |
| M5 | `node drain` moves leaders and replicas away until `--cancel`, and interrupting `drain` or `remove` does not stop the operation. | docs/commands.md, Clusters |
| M6 | `node remove` first rebuilds a live or dead node's replicas elsewhere, also works with fewer nodes than replicas, and the removed node refuses writes. | docs/commands.md, Clusters; docs/cluster.md, Identity |
| M7 | A move has four voters for only one commit, every commit needs a majority of the replica count, and a replica is deleted only after its replacement votes. | docs/cluster.md, Moves |
| M8 | A node that is down for `rebuild-delay` (10 minutes) loses its votes, is rebuilt elsewhere but never into a more crowded zone, and gets its share back on return. | docs/cluster.md, Placement and Moves |
| M9 | `node safe-to-stop` exits 0 only if every partition keeps a majority with proof and verified stores without the node, so it is also safe to reboot. | docs/commands.md, Clusters; docs/cluster.md, Restarts, reboots and old disks |
| M10 | On SIGTERM or SIGINT a node finishes its HTTP commits, hands over leaderships, sends clients away and exits 0 within `stop-timeout` (20 s). | docs/operations.md, Rolling restart and upgrade; docs/configuration.md, Identity and access |
| M11 | `node trust-disk --accept-data-loss` lets waiting partitions elect a leader without the controller, affects only those and only until the next reboot, and refuses a disk known to be old. | docs/operations.md, A partition waits for a node |
| M12 | `partition recover` never runs by itself, changes nothing without `--accept-data-loss`, and refuses if a named node answers or a node with a possibly better replica does not. | docs/operations.md, Last resort |
| M13 | `partition recover` restarts each stuck group from the most recent surviving log and prints the time of possible loss; it exits 1 on a timeout (and can be repeated) or with no survivor. | docs/operations.md, Last resort |
| M14 | After a recovery, follows of recovered partitions end with `HISTORY_CHANGED`, records that every replica had remain, and transactions on intact partitions are not lost, repeated or half visible. | docs/operations.md, Last resort; docs/testing.md, What fails a seed |
| M15 | A node declared lost is refused when it returns, stops serving once it reaches a survivor, and cannot overwrite the survivors' metadata. | docs/operations.md, Last resort; CHANGELOG.md, Fixed |
| M16 | A late administrative command (`drain`, `remove`, `token.revoke`, `retention`) never undoes a later one. | docs/guarantees.md, Under faults; docs/protocol.md, Requests |
| M17 | Stopping or crashing all nodes of 0.1.0 and starting all with this version keeps the data and listed retention rules, converts to format 4, and commits whole or aborts transactions in doubt. | docs/operations.md, Rolling restart and upgrade; CHANGELOG.md, Upgrading from 0.1.0 |
| M18 | One node, or all nodes, can restart at new addresses with a suitable `join` list, and the cluster forms again with its data. | docs/operations.md, Moving or copying a cluster |
| M19 | A copy of a cluster with its own `join` list serves once all its nodes run, and never exchanges data with the original, in any order of starts. | docs/operations.md, Moving or copying a cluster |
| M20 | A second copy of a running node is refused and keeps its data, and a second process on one data directory exits with 1. | docs/cluster.md, Changed addresses and copies; docs/configuration.md, introduction |

### Java client

| Id | Promise | Source |
|---|---|---|
| J1 | A client is thread-safe, keeps one connection, needs only one address, and never joins a different cluster. | docs/java-client.md, introduction and Connecting |
| J2 | The client moves on a close, `GOAWAY`, a cut-off gateway or 1 s of silence, and commits, follows and requests continue; `pinGateway` keeps it to `servers`. | docs/java-client.md, Connecting |
| J3 | The client closes with the error if every server refuses it for good or its token is revoked, and `close()` fails unfinished commits with `CLIENT_CLOSED`. | docs/java-client.md, Connecting |
| J4 | One `Transaction` object commits at most once: a repeat waits for the attempt, repeats its result, or starts again after a definite failure. | docs/java-client.md, Errors |
| J5 | A commit is retried for 60 s by default, and after an unknown `TIMEOUT` it keeps its position in the sender's order while the client goes on trying. | docs/java-client.md, Connecting and Errors |
| J6 | A keyed transaction reports a known failure only for `INVALID_REQUEST`, `LIMIT_EXCEEDED`, `CONDITION_FAILED`, `KEY_MISMATCH` and `STREAM_DELETED`. | docs/java-client.md, Errors |
| J7 | A `TransactionSeries` stops at its first retryable error or final unknown outcome, and its later transactions fail with `ABORTED` or `EXPIRED` instead of committing without it. | docs/java-client.md, Commits |
| J8 | With the submission buffer full (64 MiB, size plus 512 bytes each), `commit` fails at once with `OVERLOADED`, and `commitWhenWritable` blocks. | docs/java-client.md, Commits |
| J9 | Handler calls of one follow are ordered, one at a time and off the I/O thread, and a handler that throws ends only its own follow. | docs/java-client.md, Follows |
| J10 | A blocked handler (up to 16,384 per client) loses no record, and waiting records stay within the delivery budget of 32 MiB. | docs/java-client.md, Connecting and Follows |
| J11 | The example agent writes exactly one reply per input, also when its host is killed, or paused while a successor takes over. | docs/java-client.md, Example: exactly one reply per input |

### Python client

| Id | Promise | Source |
|---|---|---|
| Y1 | The Python client keeps one connection, has the Java client's guarantees and error codes, and continues commits, follows and requests after a reconnect. | docs/python-client.md, introduction and Connecting |
| Y2 | A call from another event loop, thread or forked process raises `RuntimeError` and writes nothing. | docs/python-client.md, Connecting |
| Y3 | One sender's transactions commit in call order without being awaited, `asyncio.create_task` accepts the future, and an invalid name or oversized record raises at the call. | docs/python-client.md, Commits |
| Y4 | One `Transaction` object commits at most once, also after its future was cancelled, which does not withdraw it. | docs/python-client.md, Commits |
| Y5 | A follow yields each offset once and in order, a cancelled wait loses no record, and a stalled consumer stalls no other follow. | docs/python-client.md, Follows |
| Y6 | A follow ends normally only after a deleted stream's last record; any other end raises, and a set then continues with its other streams. | docs/python-client.md, Follows |
| Y7 | `read`, `list_streams` and `iterate_events` continue after a cancelled wait, and after an error raise it again. | docs/python-client.md, Reads and other requests |
| Y8 | A revoked token, wrong credential or untrusted certificate closes the client with `UNAUTHENTICATED`, and closing fails unfinished commits with `CLIENT_CLOSED`. | docs/python-client.md, Connecting |

### HTTP, WebSocket and SSE

| Id | Promise | Source |
|---|---|---|
| H1 | An error has `"retryable":true` only if a repeat cannot write a duplicate; an unknown outcome without a key is 424 and not retryable. | docs/http.md, Commits |
| H2 | A keyed commit that is refused or times out (30 s by default) is `unknown`, retryable and 503 or 504; it is `failed` only if its key was checked. | docs/http.md, Commits |
| H3 | An NDJSON body of up to 10,000 transactions gets 200 and one result per line in order, and one sender's lines commit in order. | docs/http.md, Commits |
| H4 | A node closes the connection after each response unless `Tandem-Keep-Alive: true` is set, and then refuses a commit without a key, so libcurl never stores one twice. | docs/http.md, Reusing connections; CHANGELOG.md, Fixed |
| H5 | Errors map to 400/404/405 (invalid), 401, 403, 409 (condition), 410 (trimmed, deleted, history), 413 (limit), 422 (key mismatch), 503 and 504. | docs/http.md, Errors |
| H6 | A read that fails after its first record has the error as its last line, and its connection is aborted. | docs/http.md, Errors |
| H7 | A stopping node finishes accepted commits and answers new ones with `UNAVAILABLE`; follows get `closed` on a stop, a cut-off or a revoked token. | docs/http.md, Errors and Follows |
| H8 | An SSE id is `OFFSET@HISTORY`, and `Last-Event-ID` resumes after it without a gap or duplicate. | docs/http.md, Server-sent events |
| H9 | A WebSocket `follow` opens all its streams or none, credit limits the records, `unfollowed` is a follow's last event, and a bad message (limit 2 MiB) gets `error` and leaves the socket usable. | docs/http.md, WebSocket |
| H10 | A caller that stops reading stops only its own follows, and costs about 2 MiB, or two records if larger. | docs/http.md, Follows |
| H11 | A request with a foreign `Host` or origin gets 403, unless `http-allowed-hosts` or `http-allowed-origins` lists it. | docs/http.md, Access |
| H12 | A body over 1/12 of the heap or 32 MiB, a request line or headers over 16 KiB, or over 200 headers get 413, and a connection that waits 60 s is closed. | docs/http.md, Settings and limits |
| H13 | HTTP cannot exhaust memory: bodies and responses get 1/8 of the heap, unfinished commits 1/8, unsent records 1/4, and there is one WebSocket follow per 2 KiB and one connection per 256 KiB (256 to 10,000). | docs/http.md, Settings and limits; CHANGELOG.md, Fixed |

### Command line

| Id | Promise | Source |
|---|---|---|
| L1 | Commands exit with 0 on success, 1 on failure and 2 on bad usage or input, with results on standard output and errors on standard error. | docs/commands.md, introduction |
| L2 | Arguments, input and output are UTF-8 in every locale, and an invalid argument or repeated `--header` name is refused. | docs/commands.md, introduction; CHANGELOG.md, Upgrading scripts |
| L3 | `commit` keeps one sender's lines in order, fails only the bad line (unknown or duplicate field, wrong type, invalid UTF-8, over 100 MiB), and exits 1 if any line is not committed. | docs/commands.md, commit |
| L4 | `commit` has at most 16,384 lines or 64 MiB in flight, and says `retryable` only if the line may succeed later and cannot write a duplicate. | docs/commands.md, commit |
| L5 | After Ctrl-C, SIGTERM or SIGHUP, `commit` and `append` wait up to 5 s and print a result for everything sent; a line without a result was not sent. | docs/commands.md, commit |
| L6 | `follow` resumes after a node failure, and exits 1 if a trim or delete removes unprinted records or the cluster is re-created. | docs/commands.md, Reading |
| L7 | Text output is one line per record and cannot control a terminal; JSON is exact, with `data_base64` for other bytes and a string for cursors beyond ±(2^53 - 1). | docs/commands.md, Reading and commit |
| L8 | `streams` quotes unusual names so that `--streams-file` reads all of them back. | docs/commands.md, Streams |
| L9 | `cluster start` returns when nodes accept writes, restarts stopped nodes with the earlier options, and forms a new cluster only if all are empty and stopped; `cluster stop` keeps the data. | docs/commands.md, A cluster on one machine |
| L10 | A flag beats a variable, which beats the file; an unknown or repeated key or an empty path exits with 2 and names the setting; comments and quotes are not part of a value. | docs/configuration.md, introduction |

### Security

| Id | Promise | Source |
|---|---|---|
| S1 | A node refuses to listen beyond loopback, natively or for HTTP, without both a secret and TLS, or `--insecure`. | docs/security.md, introduction; docs/http.md, Settings and limits |
| S2 | With TLS every connection needs TLS 1.3, and only a holder of a certificate of the CA, not of the secret, may open a node session or run `join.*`. | docs/security.md, introduction and Who may do what |
| S3 | The Java client, Python client and command line send no credential without TLS beyond loopback, unless told to. | docs/security.md, Who may do what; docs/python-client.md, Connecting |
| S4 | A token permits only its rights (`append`, `sender`, `read`, `manage`, `monitor`, `admin`) on its byte prefixes, also over HTTP, and `streams` lists only readable streams. | docs/security.md, Tokens; docs/http.md, Access |
| S5 | A request with one part out of scope fails whole with `PERMISSION_DENIED`, whether or not the stream exists, and the connection stays usable. | docs/security.md, Tokens |
| S6 | Without `read`, a failed condition hides its actual value: JSON omits `actual`, and clients report -2^63. | docs/security.md, Tokens |
| S7 | `token revoke` returns once every reachable node has it and names the others; a node handles no further frame of that token and closes its connections within 100 ms. | docs/security.md, Tokens |
| S8 | With a secret, only `/ready`, the page's files and `/openapi.yaml` need no credential, and metrics and status need `monitor`. | docs/http.md, Access; docs/metrics.md, introduction |
| S9 | A node reloads its TLS files every second, keeps the old ones if the new do not fit, and warns 14 days before expiry; with TLS the secret rotates node by node without affecting tokens. | docs/security.md, Rotation |
| S10 | Tokens have 256 random bits and are stored only as SHA-256, keys have mode 600, data has mode 700, and a secret given in place of its file is not printed. | docs/security.md, Tokens, Set up a cluster and Threat model; CHANGELOG.md, Fixed |
| S11 | A malformed frame gets `CONNECTION_ERROR` and closes only its connection; an invalid request gets its own error; neither stops a node or harms another client. | docs/protocol.md, Encoding; docs/testing.md, Scenario tests |

### Limits and bounded resources

| Id | Promise | Source |
|---|---|---|
| X1 | A stream name is 1 to 255 bytes of UTF-8 without control characters or a leading `$`; a record has up to 4 MiB; a transaction up to 16 MiB, 1,024 streams and 10,000 records. | README.md, Limits |
| X2 | Each client and node pair has one connection, and until a pair has it, each of its nodes makes one attempt at a time, which a cut link ends within 2 s. | docs/guarantees.md, P6; docs/sessions.md, Connections outside a session |
| X3 | A follow's memory does not depend on its backlog, and counts as 240 bytes plus twice its name: about 40,000 follows on a 200 MB node, and 1,670,000 on 2 GB. | docs/guarantees.md, P6; docs/configuration.md, Follows |
| X4 | Past `follow-memory` a new follow gets `OVERLOADED` and opens once memory is free, while a connection with under 1/1024 of the budget or 64 KiB can open follows up to 1/8 above it. | docs/configuration.md, Follows |
| X5 | A connection has at most 1,000,000 follows, and a token's `--max-connections` and `--max-follows` hold per node. | docs/security.md, Limits |
| X6 | A node takes 10,000 client connections and as many in their handshake, and closes one without `HELLO` after 10 s and a silent one after 60 s. | docs/security.md, Limits; docs/protocol.md, Connection |
| X7 | Connections cannot use up a node's descriptors: it refuses to start below 1,024 open files, and lowers its connection limits below 40,896. | docs/configuration.md, introduction; CHANGELOG.md, Fixed |
| X8 | Every queue has a limit (100,000 transactions on one stream), and under overload clients wait for their window and then get `OVERLOADED`. | docs/guarantees.md, P6, Under faults and What is not promised |
| X9 | Each kind of client buffer stays within `client-buffers` (1/8 of `memory`) as its table specifies, the largest record always passes, and an evicted client loses nothing. | docs/configuration.md, Client buffers |
| X10 | A 200 MB node stays below 200 MB with 200 stalled readers of 4 MiB records, 300 MB suffices for 16 MiB transactions, and three 2 GB nodes hold 3,000,000 followed streams. | docs/operations.md, Memory |
| X11 | Streams with many cursors are evicted in time, and a node can start with a smaller heap after a crash. | CHANGELOG.md, Fixed |
| X12 | Trimmed space is freed two checkpoints late, and a peer's rebuild pins at most half of the free space above the reserve. | docs/operations.md, Retention |

### Status and metrics

| Id | Promise | Source |
|---|---|---|
| O1 | `status` waits at most 1 s plus 2 ms per node, exits 0 also when unhealthy, and answers `OVERLOADED` beyond 256 waiting callers. | docs/cluster.md, Status; docs/commands.md, Clusters |
| O2 | `healthy` is true only if every group has a leader, no move runs, every replica is a caught-up voter, and every answering node accepts writes, has verified its store and knows of no damaged record. | docs/cluster.md, Status |
| O3 | `state` is `degraded` while reads and writes go on and `unavailable` when some are refused, and `summary` gives the cause and next step. | docs/cluster.md, Status |
| O4 | `warnings` names nodes without a zone and partitions that one zone's loss can stop; neither they nor a reported clock offset affect `healthy`. | docs/cluster.md, Zones; docs/time.md, What you will notice |
| O5 | Each node's `continuity` is `ok`, `unusable` (directory missing, not writable or not in memory) or `old_disk` (known to have lost synced data). | docs/cluster.md, Restarts, reboots and old disks |
| O6 | `/ready` is 200 if the node has opened its replicas and reaches most of the cluster, and otherwise 503. | docs/metrics.md, introduction |
| O7 | `/metrics` has the listed `tandem_` series in Prometheus format, and counts commits and follows on their client's node. | docs/metrics.md, Prometheus |
| O8 | `explain` shows a stream's partition, its leader, any transaction that holds it up, and its followers' lag. | docs/commands.md, Streams |

### Installation and compatibility

| Id | Promise | Source |
|---|---|---|
| I1 | On Linux x86-64 with Maven and a JDK 25 that need not be the default, `bin/tandem demo` builds, starts 3 nodes, kills one, checks every record and cleans up. | README.md, introduction |
| I2 | The archive needs only Java 25, has no broken relative link, and runs both programs of the installation page; a copy of the project with `.build/` needs no Maven or network. | docs/installation.md, From the archive; packaging/test-archive; docs/commands.md, The launcher |
| I3 | The Java client runs on Java 17 or later, and the Python client on Python 3.11 with no other package. | docs/installation.md, Java programs; docs/python-client.md, introduction |
| I4 | The systemd unit runs a node as `tandem` with `ProtectSystem=strict` and 65,536 descriptors, allows 40 s to stop, and restarts it after 2 s except on exit code 2. | packaging/tandem.service; docs/installation.md, As a service |
| I5 | `EmbeddedCluster` runs real nodes in the test's JVM, commits with one of three killed, and deletes its shared-memory files on `close()`. | docs/installation.md, A cluster inside your tests |
| I6 | Clients of 0.1.0 keep working with these servers, and new clients work with servers of 0.1.0, where a pipelined condition retries. | CHANGELOG.md, Added |
| I7 | A node opens data formats 1 to 4, and on a newer format exits with 1, names both versions and quarantines nothing; 0.1.0 refuses format 4 and forms no session with this version. | docs/storage.md, Format version; docs/operations.md, Rolling restart and upgrade |
| I8 | No common protocol version gives `UNSUPPORTED_VERSION`, another cluster gives `WRONG_CLUSTER` with both ids, and `cluster upgrade` refuses while a member is down. | docs/operations.md, Rolling restart and upgrade |

### Stated exceptions

| Id | Exception | Source | Contradicts the requirements? |
|---|---|---|---|
| E1 | A node can have three sockets to a paused peer, a known defect. | docs/guarantees.md, P6 | **Yes:** "one per client and one per node pair". |
| E2 | Joining or removed nodes, simultaneous dials and a join entry that is not the advertised address use extra connections. | docs/sessions.md, Connections outside a session | **Yes, literally,** though they are short-lived: "one per node pair". |
| E3 | HTTP takes a connection per request by default, and SSE one per follow. | docs/http.md, Reusing connections and Follows | **Yes, for these interfaces:** "never a socket per agent or per follow". The WebSocket and native clients comply. |
| E4 | An HTTP commit without a key is new each time it arrives, and `wget`, browsers and others resend by themselves; an unknown outcome without a key is not retryable, also on the command line. | docs/guarantees.md, What is not promised; docs/http.md, Commits | **Yes:** "writes may be refused with a retryable error, and retrying them never creates duplicates". |
| E5 | Deduplication ends after 1 hour without a key (`EXPIRED`) and 24 hours with one, and needs a key across client restarts. | docs/guarantees.md, P5; docs/java-client.md, Errors | **Partly:** "retrying them never creates duplicates" has no time limit, but `EXPIRED` is not called retryable. |
| E6 | A bare offset is not checked on a re-created cluster or after a recovery, so it may name other records. | docs/guarantees.md, Follows that resume | **Partly,** only after an operator replaces history: "no gaps or duplicates, including after reconnecting from its last offset". |
| E7 | `partition recover` gives up P1, P2 and P5, so a transaction may be partly visible, and intact partitions' latest offsets can change. | docs/guarantees.md, What is not promised; docs/operations.md, Last resort | **Yes, by the operator's choice:** "visible in all its streams or in none" is unconditional. The loss itself is beyond "any minority of crashes". |
| E8 | Before Java 24, thousands of handlers that block at once delay other follows; in Python a set is one consumer, and blocking the loop stalls all. | docs/java-client.md, Follows; docs/python-client.md, Follows | **Partly,** inside a client: "One stalled follower among 10,000 on a shared session must not delay the other 9,999". |
| E9 | Goal T10 is missed: other follows' p99 rises while 40,000 follows replay. So is T16, on 1,000 machines. | docs/performance.md, Against the goals | **Partly:** "must not delay the other 9,999" is about one stalled follower; "up to 1,000 small machines" was measured to 600. |
| E10 | A cut-off node takes up to 2 s to refuse writes, and up to 12 s in an overloaded cluster of over 50 nodes, so a partition whose majority is on the small side can commit meanwhile. | docs/guarantees.md, P8 and What is not promised | **Yes,** if a side is counted in nodes: "Minority sides never accept writes". |
| E11 | "Minority" counts per partition: two lost disks of 48 can lose records, and rebuilding, long-down, old and damaged copies count as lost. | docs/guarantees.md, What is not promised | **Partly:** "Saved records survive any minority of crashes", if that is a minority of the cluster and includes disk loss. |
| E12 | After the rebuild delay with two voters left, the loss of one needs `partition recover`. | docs/guarantees.md, What is not promised | No: two of three is beyond "any minority of crashes". |
| E13 | A reboot while another replica is down, or of all machines with one staying down, makes partitions wait although a majority runs. | docs/cluster.md, Restarts, reboots and old disks | No: records still "survive", and the requirements have no promise of availability. |
| E14 | `trust-disk` can lose acknowledged records; an entry damaged on every replica is lost, silently if no trace remains; a rollback of memory with its disk, or a device that fakes flushes, can go unnoticed. | docs/guarantees.md, What is not promised; docs/storage.md, Faults | No: these are not a "minority of crashes". |
| E15 | A stream or listing waits for a transaction in doubt, and a lost packet delays its whole connection. | docs/guarantees.md, What is not promised | No: neither is a "stalled follower". |
| E16 | Trims, deletes and retention ignore follows, which then end with `OFFSET_TRIMMED`. | docs/retention.md, introduction | No: an error keeps "no gaps or duplicates". |
| E17 | A keyed transaction's final failure does not exclude a concurrent attempt's commit, and later transactions can pass one that timed out, outside a series. | docs/guarantees.md, Conditions; docs/java-client.md, Commits | No: neither "creates duplicates". |
| E18 | Expiry is late by any downtime, timestamps can be wrong, a clock outside a certificate's validity takes a node down, and a replica past half its reserve can stay behind. | docs/time.md, What you will notice; docs/guarantees.md, Under faults and What is not promised | No: the requirements are silent. |
| E19 | Nodes are trusted, disks are not encrypted, there are no quotas, token expiry or certificate revocation, and a cut-off node accepts a revoked token. | docs/security.md, Threat model | No: the requirements are silent. |
| E20 | The partition count is fixed, the upgrade from 0.1.0 needs a full stop with no way back, and membership, tokens and retention change only with the controller. | README.md, Limits; CHANGELOG.md, Upgrading from 0.1.0; docs/cluster.md, Metadata and the controller | No: the requirements are silent. |

### Contradictions

| Id | One statement | The other |
|---|---|---|
| D1 | "A retry never creates a duplicate" (README.md, Use; docs/guarantees.md, P5). | A resent HTTP commit without a key, or a new `Transaction` object, can (docs/http.md, Commits; docs/java-client.md, Errors). |
| D2 | "A stalled follow or client delays no other follow", and a client's death has no effect on others (docs/guarantees.md, P7 and Under faults). | Goals T8 and T10 are missed (docs/performance.md, Against the goals), and blocked handlers can delay others (docs/java-client.md, Follows). |
| D3 | Expiry is late by up to 2 s or 1% without faults (docs/time.md, What you will notice). | A trim waits for a checkpoint, up to 30 s (docs/retention.md, Limits). |
| D4 | "Damaged data does not end the process" (docs/configuration.md, introduction). | A node exits after 8 repair restarts in a minute or with 8 damaged stores (docs/storage.md, Repair of the store), and damage inside an entry can stop it (docs/sessions.md, Guarantees). |
| D5 | `EXPIRED` is not retryable (docs/java-client.md, Errors). | It is 504 over HTTP (docs/http.md, Errors), and Python starts the same keyed object again (docs/python-client.md, Commits). |
| D6 | `healthy` needs leaders, caught-up voters and verified stores (docs/commands.md, Clusters). | It also needs a controller leader, no move and no damaged record (docs/cluster.md, Status). |
| D7 | A cut-off node can serve records that it already has to a revoked token (docs/security.md, Threat model). | A read confirms leadership with a majority (docs/architecture.md, Reads), and a cut-off node sends its clients away (docs/cluster.md, Failure detection). |
| D8 | "Clients of 0.1.0 keep working as before" (CHANGELOG.md, Added). | They see `UNKNOWN` for a delete of an unused name, and errors for some `retention set` calls (CHANGELOG.md, Upgrading from 0.1.0). |
| D9 | 0.1.0 is the earlier, incompatible release (docs/operations.md, Rolling restart and upgrade). | This version's artifacts are also named 0.1.0 (docs/installation.md, From the archive), and format 2 is "as this release writes it" (docs/storage.md, Format version). |
| D10 | You can go back until the format level is raised (docs/operations.md, Rolling restart and upgrade). | A node raises an older directory's format when it opens it, with no way back (docs/storage.md, Format version). |
| D11 | "No record or key expires early, and commits go on" with any number of wrong clocks (docs/guarantees.md, Under faults; docs/time.md, introduction). | With TLS, a clock outside a certificate's validity makes a node count as down (docs/guarantees.md, What is not promised). |
| D12 | "Never restore a node's disk from a backup" (docs/operations.md, Replacing a disk). | A node on an old disk keeps its id and catches up (CHANGELOG.md, Upgrading from 0.1.0; docs/guarantees.md, Under faults). |
