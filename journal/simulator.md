# The simulator

## Problem

The promises must hold when several faults meet in a window of a millisecond. Real processes reach such
windows rarely, and cannot repeat them. [docs/testing.md](../docs/testing.md) describes what was built.

## Decisions

| Decision | Alternative | Reason |
|---|---|---|
| Simulate TCP byte streams | Simulate `Messenger` | The sessions' reset rules carry the commit protocol's liveness, so they have to be under test. It also exercises framing, relays and the real client. |
| Check only what clients saw | Assert on internal state | The check survives a redesign, and a failure is a broken promise, not a changed detail. The state hash is the one exception. |
| Each seed enables a random subset | Every feature in every seed | With everything on, aborts and outages crowd out the rare combinations. Not measured against the alternative. |
| Start a burst, wait up to two commit times, then inject | Faults at random times under steady load | A seed affords about 320 commits, so a fault at a random time would mostly hit an idle cluster. |
| One process-wide mutation switch | A switch per run | The production code reads a constant. The price is one JVM per rule, so the mutation check is not part of `bin/test`. |

A seed averages 55,000 events and 12 simulated seconds. 8,000 seeds took 109 s on 10 threads of a shared
machine, which is 0.14 s per seed; under other load it was up to three times that.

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

No seed has lost, duplicated, split or reordered a transaction with all rules in force.

The first fix for seed 188 confirmed leadership before a follow's first fetch. Seed 624 then failed the
same way, 1 in 10,000: the deposed leader applied an old entry and pushed it as a live record. So a new
follow now resolves its start through the leader, whatever its kind, and only a resumed one skips that.

## Failures that were not product bugs

- **A retry may report the earlier call's outcome** (8 of 2,000). A transaction timed out, failed its
  condition in the background, and the retry returned that. The checker now dates a retry from the
  client's first call.
- **The caught-up event is not linearizable for a resumed follow** (2 of 8,000): it can use a cut-off
  gateway's stale tail. The check covers only follows without a reconnect or rewind. The records
  stay contiguous.
- **A snapshot can end inside a transaction**, if a concurrent trim ended there. No record of it is
  visible then.
- **A full disk ran out of its reserve** (1 of 2,000). Refused transactions still log a fence, one block
  per sync, and the simulated reserve was 512 KiB. Raising it to 8 MiB hid that. With the cause fixed
  ([overload.md](overload.md)), 512 KiB still failed 4 of 100,100 seeds ([follower-limits.md](follower-limits.md)). It is now four
  log buffers, 1 or 4 MiB, which is the rule in production.
- The harness itself: it stopped a host that had rejoined under a new id, counted a node that had not
  joined as part of a minority, hashed a replica that was still loading, and called a dead client's
  partial frame a leak before the idle timeout.

## Removing the rules

At 809b1d5, with `bin/simulate --remove-rule RULE --seeds 1..8000 --max-failures 1`:

| Rule | Failing seed | Failure |
|---|---|---|
| `DECIDE_ADVANCES_CLOCK` | 5 | P3, unsorted stream |
| `PUBLISH_WAITS_FOR_LOWER_PROPOSALS` | 1 | P5, duplicate |
| `ACKNOWLEDGE_AFTER_ALL_PUBLISHED` | 1 | P1, a result contradicts the records |
| `REPORT_ONLY_LOGGED_ABORT` | 3035 | P5, duplicate |
| `SUCCESSOR_ABOVE_PREDECESSOR` | 1 | P3, sender order |
| `RELEASE_ONLY_WAITING_SUCCESSOR` | 503 | P5, duplicate |
| `FORGET_ONLY_SETTLED` | 1, 7 | P1; P2, half visible |
| `NEVER_LOG_OBSOLETE_ID` | 30 | P3, one transaction with two timestamps |
| `DUPLICATE_ONLY_AFTER_SETTLE` | 34 | P1, a result contradicts the records |
| `EXPECTED_OFFSET_RESERVES_STREAM` | 1 | P2, condition ignored |
| `SYNC_BEFORE_ACKNOWLEDGE` | 54 | P3, one transaction with two timestamps |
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

100,000 seeds at 809b1d5 reached 101 of the server's counters. The rarest, and three that 10,000 earlier seeds had missed:

| Counter | Events | Seeds | Fault that was added for it |
|---|---|---|---|
| `connection.evicted.input_stalled` | 1 | 1 | |
| `replication.waited_for_disk_space` | 6 | 2 | |
| `session.tunnel_gap` | 15 | 15 | `RELAY_RESETS` |
| `replication.replica_rebuilt` | 23 | 22 | |
| `replication.snapshot_abandoned` | 453 | 210 | `INTERRUPTED_REBUILD` |
| `session.hard_limit` | 12,221 | 965 | `LOW_SESSION_LIMIT` |

A permanently low hard limit was the first attempt. A fetch response above it can never be sent, so 5 of 2,000 seeds
hung; the limit is now a fault that ends.

| Never reached | Reason |
|---|---|
| `cluster.group_restarted`, `commit.coordinator_lost`, `follow.history_changed` | They need `recover --accept-data-loss`, which gives up the promises that a seed checks. `RecoveryTest` runs that command. |
| `follow.fetch_throttled`, `follow.open_throttled` | They need a busy loop and 2 MiB of log a second |
| `security.credential_refused`, `security.tls_failed` | Seeds use neither tokens nor TLS |
| `session.malformed_frame` | It fails a seed |

## 100,000 seeds

A seed takes 0.13 to 0.21 s of one core, depending on the machine.

| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| 4cc4b1b | 100,080 | 15 | 12 in the simulator or its checker; a follower's apply backlog (2); a late `drain` (1). See [separate-machines.md](separate-machines.md). |
| 7950af8 | 100,100 | 6 | A disk's reserve ran out (4); a key expired and cluster time then went back (2) |
| Before 0a24477, with its fixes | 60,000 | 1 | A replica was created twice ([follower-limits.md](follower-limits.md)) |
| 809b1d5 | 100,000 | 2 | Seeds 25748 and 98762, below |

- **Seed 25748.** A replaced disk's successor took the controller seat of a third node, and the cluster then shrank.
  The controller kept the dead voter, because it waited for a successor that it already had.
- **Seed 98762** was the checker's. Two commits set one cursor at one timestamp, and one had no record and so no visible id.
  The checker assumed an order. It now accepts either value, until a condition shows which one holds.

Both seeds pass on 809b1d5 with the two fixes. The range was not run again: the first changes only a run that
reaches that state, and the second changes no run.

In the two key seeds the duplicates' timestamps were less than the key window apart. In the one that was traced, the real times were
not: the key had rightly expired, and a wrong clock then pulled cluster time back. Keys now also outlive the window by the partition's own clock, which never
goes back. The price is that an idle partition keeps its expired keys until its next entry.

Short sweeps between these found two more:

- **A read of neighbouring records stopped a node** (15 of 2,000), when its span began on disk and ended in unsynced bytes.
- **A keyed retry after `EXPIRED` committed again** (1 of 400), 7.7 s after the original, with a key window of 6 s. P5 allows
  that, so the workload no longer makes such a retry when the window is that short.
