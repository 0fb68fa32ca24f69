# The simulator

## Problem

The promises must hold when several faults meet in a window of a millisecond. Real processes reach such
windows rarely, and cannot repeat them. [docs/internals/testing.md](../../docs/internals/testing.md) describes what was built.

## Decisions

| Decision | Alternative | Reason |
|---|---|---|
| Simulate TCP byte streams | Simulate `Messenger` | The sessions' reset rules carry the commit protocol's liveness, so they have to be under test. It also exercises framing, relays and the real client. |
| Check only what clients saw | Assert on internal state | The check survives a redesign, and a failure is a broken promise, not a changed detail. The state hash is the one exception. |
| Each seed enables a random subset | Every feature in every seed | With everything on, aborts and outages crowd out the rare combinations. Not measured against the alternative. |
| Start a burst, wait up to two commit times, then inject | Faults at random times under steady load | A seed affords about 320 commits, so a fault at a random time would mostly hit an idle cluster. |
| One process-wide mutation switch | A switch per run | The production code reads a constant. The price is one JVM per rule, so the mutation check is not part of `bin/test`. |

A seed averages 73,000 events and 14 simulated seconds.

The checker never knows the true contents of a stream. It rebuilds them from every record and result
that anyone saw, and allows gaps only where a trim removed records unseen. Each read is then checked
against an interval: at least what anyone knew when it started, at most what had been submitted when it
ended.

## Bugs found in the product

A seed is valid only for the commit that it ran on, so these numbers do not replay today. Rates are per
seed.

| Seed | Rate | Symptom | Cause and fix |
|---|---|---|---|
| 2149 | 1/4,000 | A partition never recovers | A snapshot waited for the leader to be active, which needed the very follower that waited for the snapshot. It now waits only for the state machine. |
| 3563, 3758 | 1/3,000 | One lost disk stops a partition for good | A move removed a voter that was merely down before it promoted the new one, leaving two voters. Only a voter whose disk is known to be gone goes first. |
| 1675 | 1/4,000 | The controller keeps a dead voter for ever | A replaced member was never dropped, even after its successor had been removed. |
| 172 | 1/800 | A leader crashes on an index out of bounds | The catch-up read-ahead did not notice that the follower's next index had jumped. |
| 188, 624 | 1/1,300 | A follow gets records whose trim had been acknowledged | A follow from an offset asked no leader, and a deposed one served it. See below. |
| 2667 | 1/4,000 | New commits end as `EXPIRED` | A node with no replica peers gave clients its own wrong clock as cluster time. It now also samples probes. |
| 3883 | 1/4,000 | The same, after a client stopped reading | A late `PONG` set the client's time back. It is now only a lower bound, and `EXPIRED` for an id's only transmission is retried. |
| 5141, 8129 | 1/5,000 | Leaders refuse a client's timestamp for ever | After a disk replacement, one wrong clock counted under two node ids and became the median. |
| many | 1/4 | `session.malformed_frame` is counted | A late answer for a closed tunnel opened a new one. Harmless, and seen only in the coverage report. |

With all rules in force, only seed 26742 ([below](#what-the-new-faults-found)) has lost or duplicated a transaction.

The first fix for seed 188 confirmed leadership before a follow's first fetch. Seed 624 then failed the
same way, 1 in 10,000: the deposed leader applied an old entry and pushed it as a live record. So a new
follow now resolves its start through the leader, whatever its kind, and only a resumed one skips that.

## Failures that were not product bugs

- **A retry may report the earlier call's outcome** (8 of 2,000). A transaction timed out, failed its
  condition in the background, and the retry returned that. The checker now dates a retry from the
  client's first call.
- **The caught-up event is not linearizable for a resumed follow** (2 of 8,000): it can use a cut-off
  gateway's stale tail. The check exempted such follows, until [the server was fixed](follow-ends.md).
- **A snapshot can end inside a transaction**, if a concurrent trim ended there. Exempting that was
  a mistake, which hid [wrong reads](snapshot-reads.md).
- **A full disk ran out of its reserve** (1 of 2,000). Refused transactions still log a fence, one block
  per sync, and the simulated reserve was 512 KiB. Raising it to 8 MiB hid that. With the cause fixed
  ([overload.md](overload.md)), 512 KiB still failed 4 of 100,100 seeds ([follower-limits.md](follower-limits.md)). It is now four
  log buffers, 1 or 4 MiB, which is the rule in production.
- The harness itself: it stopped a host that had rejoined under a new id, counted a node that had not
  joined as part of a minority, hashed a replica that was still loading, and called a dead client's
  partial frame a leak before the idle timeout.

## Removing the rules

Found at bdb6294 with `bin/simulate --remove-rule RULE --seeds 1..4000 --max-failures 1`, and replayed at 23f7e17:

| Rule | Failing seed | Failure |
|---|---|---|
| `DECIDE_ADVANCES_CLOCK` | 94, 95 | P3, unsorted stream; P2, torn snapshot |
| `PUBLISH_WAITS_FOR_LOWER_PROPOSALS` | 3 | P3, unsorted stream |
| `ACKNOWLEDGE_AFTER_ALL_PUBLISHED` | 6 | P1, a result contradicts the records |
| `REPORT_ONLY_LOGGED_ABORT` | 1556 | P5, duplicate |
| `SUCCESSOR_ABOVE_PREDECESSOR` | 6 | P3, sender order |
| `RELEASE_ONLY_WAITING_SUCCESSOR` | 91 | P5, duplicate |
| `FORGET_ONLY_SETTLED` | 5 | P5, duplicate |
| `NEVER_LOG_OBSOLETE_ID` | 12 | P3, one transaction with two timestamps |
| `DUPLICATE_ONLY_AFTER_SETTLE` | 1 | P1, a result contradicts the records |
| `EXPECTED_OFFSET_RESERVES_STREAM` | 13 | P2, condition ignored |
| `SYNC_BEFORE_ACKNOWLEDGE` | 14 | Replicas differ |
| `EMPTY_DISK_IS_NEW_MEMBER` | 6 | P1, lost |

`REPORT_ONLY_LOGGED_ABORT` and `RELEASE_ONLY_WAITING_SUCCESSOR` need a range of several thousand to be sure of a failure.

The first version, with random faults only, missed two rules in 600 seeds each.

- **`REPORT_ONLY_LOGGED_ABORT`.** An unlogged abort is wrong only if a stale coordinator hears "no" from
  a participant that committed and forgot. Votes go to the newest known leader, so it never heard that.
  The `STALE_LEADER` fault pauses a leader and the clients, lets the cluster settle and forget, and
  restarts the other nodes so that they forget the newer term too. It also found seeds 188 and 624.
- **`RELEASE_ONLY_WAITING_SUCCESSOR`.** The release must be logged while the predecessor's decision is
  in flight, 500 ms after the prepare. One slow disk does nothing, because the majority hides it, and
  independent delays of 5 to 640 ms on all disks missed it in 3,000 seeds. Delays of 0 to 400 ms on all
  disks for one common period find it.

`NEVER_LOG_OBSOLETE_ID` at first failed only by hanging, because the switch also disabled the answer to
a repeated publication. With that separated, it produces the duplicate that the rule is for.

## Coverage

100,000 seeds at bdb6294 reached 115 of the 116 counted paths. The other is `security.tls_failed`: TLS is Netty's, so
`TlsClusterTest.invalidAndUnfinishedHandshakesEndOnlyTheirConnections` asserts that counter. No path was dead code.

The report takes the names from the string constants of the classes that count. A list would go stale with every new
counter. A search of the sources, which gave the earlier figure of eight unreached paths, cannot see names that are
concatenated, such as `connection.evicted.output_limit`.

| Counter | Events | Seeds | Fault that was added for it |
|---|---|---|---|
| `commit.submit_time_ahead` | 154 | 10 | |
| `session.tunnel_gap` | 13 | 13 | `RELAY_RESETS` |
| `replication.replica_rebuilt` | 34 | 29 | |
| `replication.snapshot_log_released` | 173 | 168 | `OBSTRUCTED_SNAPSHOT` |
| `replication.snapshot_abandoned` | 410 | 206 | `INTERRUPTED_REBUILD` |
| `replication.waited_for_disk_space` | 662 | 304 | `FULL_DISK` down to half of the reserve; 2 seeds before |
| `connection.evicted.input_stalled` | 792 | 438 | `PARTIAL_FRAMES`; 1 seed before |
| `replication.snapshot_damaged` | 976 | 472 | `OBSTRUCTED_SNAPSHOT` |
| `session.hard_limit` | 6,485 | 643 | `LOW_SESSION_LIMIT` |
| `connection.evicted.output_limit` | 8,396 | 821 | `UNREAD_RESPONSES` |
| `commit.coordinator_lost` | 4,728 | 1,750 | `MAJORITY_LOSS` |
| `follow.fetch_throttled` | 16,555 | 1,896 | `BUSY_LOOPS`, `LOAD_SPIKE` |
| `security.credential_refused` | 25,067 | 2,484 | `WRONG_SECRET` |
| `follow.open_throttled` | 7,364 | 2,683 | The same two, and bursts of follows |
| `session.malformed_frame` | 13,518 | 6,006 | `CORRUPT_FRAMES`. The count must equal that of the corrupted frames. |
| `follow.history_changed` | 63,985 | 10,559 | `MAJORITY_LOSS` |
| `cluster.group_restarted` | 31,789 | 10,694 | `MAJORITY_LOSS` |

Nodes were added in 7,181 of these seeds, drained in 6,060, removed in 7,317 and lost in 5,850. Those count attempts; a cluster
with no node to spare skips the last three.

A permanently low hard limit was the first attempt. A fetch response above it can never be sent, so 5 of 2,000 seeds
hung; the limit is now a fault that ends.

A recovery gives up the promises that the history's checker tests. Teaching the checker which records may be lost
would have weakened it for every seed, so the loss comes after that check, with a small workload of its own.

### What the new faults found

| Seed | Rate | Symptom | Cause and fix |
|---|---|---|---|
| 500, 421 | 1/100 and 1/600 recoveries | A false `HISTORY_CHANGED`; a follow with a record that aborted | See [recovery.md](recovery.md) |
| 211041, 212206 | 1/1,500 | A node exits on a full disk | The cleaner's copies were limited by memory, not by free space. A run now copies about an eighth of what is free. |
| 26742 | 1/100,000 | **Records lost, and a transaction committed twice** | A rollback that no witness saw; see [old-disks.md](old-disks.md). The first proposal was to keep such a node down for longer in the simulator, which would only have hidden it. |
| 81323 | 1/100,000 | The only survivor cannot export its snapshot | The scrub reported `verified` before its repair was durable, and a kill undid it. It now flushes the store first. |
| 33409 and five more | 1/17,000 | A read takes over 90 s | A follow with a credit of a few hundred bytes fetched 4 KB in parallel parts for every two records, on the slowest disk. It now asks for few records. With those settings forced, 0 of 800 seeds time out. |

Three failures were the harness's. A restart that an earlier fault had scheduled revived a lost node. A record counted
as on every replica when a follower had applied it, but not synced it. The time of the loss was taken from a
cluster time that still lagged.

### Cost

A profile of 1,200 seeds is flat: 36% is the JIT compiler, which long runs amortize, and no method of the simulator
has over 2.3%. Nothing was changed for speed. A sweep takes 0.17 s of a core per seed on average.

## 1,000 nodes

`ClusterSizeTest` with `-Dsize.nodeCount=1000` passes at bdb6294: 4,000 exchanges through a kill of the controller's leader,
and 123 frames per idle node and second. It took 23 minutes and 10 GB on one shared core. It checks content and order only.

## 100,000 seeds

A seed takes 0.12 to 0.23 s of one core, depending on the machine.

| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| 4cc4b1b | 100,080 | 15 | 12 in the simulator or its checker; a follower's apply backlog (2); a late `drain` (1). See [separate-machines.md](../measurements/separate-machines.md). |
| 7950af8 | 100,100 | 6 | A disk's reserve ran out (4); a key expired and cluster time then went back (2) |
| Before 0a24477, with its fixes | 60,000 | 1 | A replica was created twice ([follower-limits.md](follower-limits.md)) |
| 809b1d5 | 100,000 | 2 | Seeds 25748 and 98762, below |
| 6a5bc82 | 33,000 | 1 | Seed 26742, above |
| 5bfea19 | 66,416 | 8 | Slow reads (6), seed 81323, and the harness (1), above |
| bdb6294 | 100,000 | 1 | Seed 49824, below |
| 23f7e17 | 100,000 | 0 | None. 31.7 million commits, and the same 115 of 116 paths. |

- **Seed 49824** gave no wrong answer. Busy peers refused the scrub's fetches, and its delay between rounds doubled to a minute
  although the rounds made progress. The last record was repaired after 63 s, but `status` stayed unhealthy beyond the 90 s.
  A round that finds fewer damaged records now resets the delay (`ScrubTest`).
- **Seed 25748.** A replaced disk's successor took the controller seat of a third node, and the cluster then shrank.
  The controller kept the dead voter, because it waited for a successor that it already had.
- **Seed 98762** was the checker's. Two commits set one cursor at one timestamp, and one had no record and so no visible id.
  The checker assumed an order. It now accepts either value, until a condition shows which one holds.

Seeds 25748 and 98762 pass on 809b1d5 with the two fixes. The range was not run again: the first changes only a run that
reaches that state, and the second changes no run.

In the two key seeds the duplicates' timestamps were less than the key window apart. In the one that was traced, the real times were
not: the key had rightly expired, and a wrong clock then pulled cluster time back. Keys now also outlive the window by the partition's own clock, which never
goes back. The price is that an idle partition keeps its expired keys until its next entry. [Age marks](age-marks.md) have since replaced that rule.

Short sweeps between these found two more:

- **A read of neighbouring records stopped a node** (15 of 2,000), when its span began on disk and ended in unsynced bytes.
- **A keyed retry after `EXPIRED` committed again** (1 of 400), 7.7 s after the original, with a key window of 6 s. P5 allows
  that, so the workload no longer makes such a retry when the window is that short.

## Overlapping disk, clock and membership faults

| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| bc1c0f9 | 6,434, stopped early | 20 | In the five traced: a lost replica's vote floor blocked an election, or a disk was refused after two copies of it had run |
| da5e675 | 20,000 | 11 | Age marks kept idle nodes checkpointing; a second copy was refused under the wrong reason |
| 307ec7e | 20,000 | 10 | More idle checkpoints; a leader filled its reserve; a false conflict of address histories; four from an unrealistic simulated limit |
| 92cad8e | 20,000 | 3 | The drivers: an estimate of cluster time, and an operator who did not count an unusable disk as lost |
| 7c255f7 | 40,000 | 7 | Four from a side effect of that operator's new check; a snapshot that crawled after one lost chunk; seeds 28660 and 28923 |
| d465a98 | 40,000 | 2 | Seeds 28660 and 28923 |

In seeds 28660 and 28923 the group was right to wait, and the simulated operator was incomplete; see [damage-without-proof.md](damage-without-proof.md).

For a while the checker compared two commits with one key against a shortened window: 100 ms less in every seed, and half of it where cluster time can run at half speed.
The product was not at fault, because its window is elapsed time and not a difference of timestamps. The checker now requires the whole window in elapsed time in every seed.
It also requires it between the timestamps, or half of it in the seeds that can slow cluster time.

All 16 mutations in `testing/mutations` were detected at 444b6f7. Some unmutated seeds also failed there, from 531 on, so the detection of
`continuity-checks-position`, after 579 seeds, proves nothing by itself; that patch now names `ContinuityTest`.
