# Damage in the log

## Problem

Release 0.1.0 quarantined a whole node for one flipped bit in the part of its log that a start replays. With one such bit on each of two
nodes, all 48 partitions stopped, although every record had two intact copies. An unreadable unapplied entry discarded its whole replica. A sector that
returned `EIO` stopped the node, and the scrub read it again after every start.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Truncate at the damage, and let the leader send the rest | With damage on every replica, the longest remaining log lacks acknowledged entries. |
| Correct one bit from the CRC | It does nothing for a sector, and about 5% of torn 24 MiB records would look correctable. |
| Holes in the Raft log | Every use of a term or a configuration in the core would have to handle them. |
| Store each entry's id a second time, away from the entry | It would tell which entries a range hid, but adds a write to every group commit. |
| **Detached entries outside the Raft log** | Chosen. The core needs only a second vote floor. |

## Decisions

**A read error is not a new kind of failure.** An unreadable block reads as zeros, and every reader already verifies a checksum. Recovery never overwrites
an unreadable block, because the error may be temporary. It finds the next record by trying each position; the checksum covers the salt and the position.

**Entries link by id, not by index.** Damage can hide an overwrite, so entries 10 and 11 may belong to different logs although no index is missing. Each entry
therefore names its predecessor's term. That is its own term, except in a no-op or a configuration, which now store it. One replay rule then covers
damage, fetched entries and a crash in the middle of a repair.

**Any replica supplies entries, without a leader,** because no replica can be elected while each has a hole.

**A hole is given up only on the word of replicas with proof.** Once every member has said that it lacks the entry, a replica lowers its floor to the
highest entry that can have been committed. If that is still above the hole, the group waits for `trust-disk` ([damage-without-proof.md](damage-without-proof.md)).

**Quarantine needs a majority's word.** It remains for a disk that the controller has replaced, and for data that cannot be opened at all.

## What the seeds found

`LOG_DAMAGE` damages up to 16 recent records on most nodes at once, never the same entry twice. For these runs a quarter of all injected faults were of that kind.

| Seeds | Injections | Entries fetched | Failures |
|---|---|---|---|
| 1,000 | 3,401 | 6,727 | 1. A leader found a damaged entry and shortened its log. A sync task from its leadership then raised the commit index past the end. A rewrite now cancels such tasks. |
| 3,000 | 9,864 | 19,477 | 2. The guess that a snapshot can replace any *applied* damaged entry was wrong: it needs the payload of an unpublished transaction, and publishing needed that follower. The leader now tells the follower to fetch the entry elsewhere. |
| 3,000 | 9,966 | 19,825 | 0 |

An injection does nothing while earlier damage is unrepaired. An earlier run of 500 seeds had four timeouts in moves and replication. They were not traced,
and did not recur after a fix to the proof of re-added learners.

With real processes, one flipped bit on each of 1, 2 and 3 killed nodes lost none of 24,000 records, with no quarantine.

A later run of 1,500 seeds found that `trust-disk` gave up entries without asking a replica that had just restarted. Every member that is not retired must now answer.

Seed 200586 stopped a partition for good. The leader could export neither an entry nor a snapshot for its lagging follower. The third replica had released that entry, and lacked proof, which needs a
commit. The leader tried to hand over, but only to a voter with proof. A leader that takes any successor now needs only a log that has caught up.

## Speed of the repair

The audit saw 13 repairs a second. One node of three was restarted with 1,235 of 120,000 records of 2 KB damaged. The machine was overloaded, and the runs were not alternated.

| Version, each including the previous | From the first to the last request | Until verified |
|---|---|---|
| Whole batches reported, 10 ms between requests | 32 s | 49 s |
| Single log records reported | 36 s, 40 s | 42 s, 49 s |
| A window of 32 requests instead of the pause | 45 s | 56 s |
| Parallel reads in the search | 38 s | 44 s |
| The scrub follows a damaged record's length | 13 s | 29 s |

The three middle steps were guesses, and showed no gain by themselves. The requests' times then showed bursts of about 200 a second between long gaps. The first step had made
the scrub try every position of a damaged record, and the scrub pauses seven times as long as it works.

## Limits

- If every copy of a group's last entries is destroyed, nothing shows that they existed, and the longest remaining log wins.
- Damage in the replay costs the proof of every group whose checkpoint precedes it, because a range does not tell whose records it hid.
- A flipped bit in the last, unmarked batch still drops that whole batch, like a rollback.
