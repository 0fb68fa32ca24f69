# Forked logs: a hash chain instead of term and index

## Problem

Raft assumes that one term and index name one entry. A machine that is reverted with its memory breaks that: it still leads its term, or
votes in a term a second time. So does `trust-disk` on an old disk, after which a returning replica has committed entries that no leader has.
Independent testers (models) showed both on real processes. See [the reverted machine](../bugs/recovery/reverted-machine-forks-log.md),
[the restored continuity file](../bugs/recovery/restored-continuity-file.md) and [the returning replica](../bugs/recovery/returning-replica-acknowledges.md).

## How to identify a log

Only the last option was built.

| Option | Verdict |
|---|---|
| Discard the uncommitted entries when a witness reports a rollback, as the tester suggested | The reverted leader can commit first, because its followers "already have" those indexes. It also needs a witness. |
| A random id per leadership | The reverted process continues the same leadership. |
| A random id per entry | The generator is reverted too. |
| A chain that each replica computes locally | Replicas with older data have no common start, and entries behind damage have no value. |
| **The leader stores the previous hash and the new one in each entry** | Chosen. Older entries have the hash 0 on every replica. |

The hash is CRC-32C over the id, the previous hash and the contents. It guards against accidents, so two different logs pass with a chance of 1 in 2^32.
It costs 9 bytes per entry, about 6 per acknowledgement, and one more pass over the payload on the leader. We did not measure the speed.
A group's first entry has no hash, because a node may create it after the upgrade while its peers did so before.

Memory holds hashes only from the last checkpoint on. A follower therefore compares at its *fixed entry*: its last entry of the current term, or else
its last committed one. It sends that entry with rejections and read confirmations, and the leader checks it too. A probe without a hash gets an
acknowledgement, but advances no commit index and yields no proof.

## What to do about a fork

| Option | Verdict |
|---|---|
| Always rebuild the follower | It may be the only intact replica. |
| A stored flag that halts the group | It needs its own protocol to set and to clear. |
| **The leader resigns and loses its proof, and a candidate does not count a voter whose committed entry it lacks** | Chosen. If one log has all commits, it wins with no operator. Otherwise none can win, and the logs themselves are the stored evidence. |

A follower is rebuilt only by a leader of a later history epoch. `trust-disk` selects a side by appending an entry of a new epoch to that side's log.

## Wrong guesses

- We first excused a fork once the candidate's *term* was in a later epoch. The term spreads with any message, so the side that the operator
  had rejected could win first. Its *last entry* now decides.
- We took a forked learner for a rare case. In the first test with four nodes, the balancer moved a partition back to the returning node at once.
  A forked learner now prevents the election, because it would depose every winner.
- A snapshot carried only its last term, so its receiver could not later recognize an older fork. It now carries the sender's terms.
- With the chain in place, the reverted machine still lost 1 of 1,733 records. That had a second cause, described with that bug.

## Not done

A failed invariant in a state machine still stops its node, instead of only that replica. Forks no longer reach the state machine, so what remains is a
bug, or a fork from before format 5. We designed two alternatives and built neither. Rebuilding the replica would erase all copies if the bug is
deterministic. Freezing it must pin the shared log, because its half-changed state cannot say which records are live. That would fill the disk and stop every
partition of the node, whereas a stopped node is replaced after the rebuild delay.

A fork is missed if the leader has had 64 terms since, or if both sides used one term and the leader has released the entry. A snapshot then replaces the follower.
