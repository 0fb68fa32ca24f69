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
  gateway's stale tail. No promise covers the event, so that check was removed. The records stay
  contiguous.
- **A snapshot can end inside a transaction**, if a concurrent trim ended there. No record of it is
  visible then.
- **A full disk ran out of its reserve** (1 of 2,000). Refused transactions still log a fence, one block
  per sync, and the simulated reserve was 512 KiB. It is now 8 MiB. A real reserve must likewise cover
  the syncs between two runs of the cleaner.
- The harness itself: it stopped a host that had rejoined under a new id, counted a node that had not
  joined as part of a minority, hashed a replica that was still loading, and called a dead client's
  partial frame a leak before the idle timeout.

## Removing the rules

At the commit "Check every new follow's start against the leader", seeds 1 to 15,000 pass with all rules
in force (4.7 million commits), and so does seed 1 with `--nodes 200`. Without each rule:

| Rule | Failing seed | Failure |
|---|---|---|
| `DECIDE_ADVANCES_CLOCK` | 37 | P3, unsorted stream |
| `PUBLISH_WAITS_FOR_LOWER_PROPOSALS` | 1 | P3, unsorted stream |
| `ACKNOWLEDGE_AFTER_ALL_PUBLISHED` | 1 | P1, a result contradicts the records |
| `REPORT_ONLY_LOGGED_ABORT` | 2190 | P5, duplicate |
| `SUCCESSOR_ABOVE_PREDECESSOR` | 1 | P3, sender order |
| `RELEASE_ONLY_WAITING_SUCCESSOR` | 1986 | P5, duplicate |
| `FORGET_ONLY_SETTLED` | 2 | Transactions never finish |
| `NEVER_LOG_OBSOLETE_ID` | 1 | P5, duplicate |
| `DUPLICATE_ONLY_AFTER_SETTLE` | 1 | P1, a result contradicts the records |
| `EXPECTED_OFFSET_RESERVES_STREAM` | 12 | P2, condition ignored |
| `SYNC_BEFORE_ACKNOWLEDGE` | 3 | P3, one transaction with two timestamps |
| `EMPTY_DISK_IS_NEW_MEMBER` | 8 | Transactions never finish |

The two rules with four-digit seeds need a range of several thousand to be sure of a failure.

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
`FORGET_ONLY_SETTLED` still fails that way first: its participant forgets the offsets that the
coordinator asks for.

## Coverage

In 10,000 seeds, a few commits earlier, 77 of the 81 counters named in the source were reached:

| Counter | Events | Seeds |
|---|---|---|
| `commit.fenced` | 54,297 | 5,254 |
| `commit.inherited` | 186,475 | 6,608 |
| `commit.successor_released` | 4,000 | 1,152 |
| `controller.admission_refused` | 6 | 6 |
| `record.repaired` | 233 | 58 |
| `replication.import_abandoned` | 6 | 5 |
| `replication.replica_rebuilt` | 3 | 2 |
| `replication.snapshot_damaged` | 8 | 7 |
| `replication.snapshot_installed` | 2,052 | 601 |
| `replication.snapshot_resumed` | 16 | 8 |

Never reached: `replication.snapshot_abandoned` (it takes 10 s of silence, and faults last at most 8 s),
`session.hard_limit`, `session.tunnel_gap`, and `session.malformed_frame`, which fails a seed.

## 100,000 seeds

100,080 seeds ran at 4cc4b1b, and 15 failed (`separate-machines.md`). Twelve were defects of the simulator or its checker,
fixed in 7eb89dd. That change was reviewed separately: it leaves open only the order of two record-free commits with equal
timestamps, whose ids a client cannot see, and it still fails a probe that never finds buffer space. Seeds 8942 and 88736 had a
follower's applied index fall behind without bound; 9402a6a fixes the likely cause, but a seed does not replay across commits.
Seed 6518, where a late duplicate `drain` undoes a cancel, is open. The range has not been run again.
