# Audit of the release with one-round commits

A model that wrote none of the changes ran [the audit](audit.md) and the scripts that reproduce the faults of 0.1.0, and read the changes to tests.
The verdicts are model-labelled. All runs shared 10 cores of a machine with 32, whose load average was between 18 and 113.

## Runs

Each run is `testing/audit/run --rate 150 --duration 1`. None showed a lost, duplicated or misordered record, but **7 of 12 failed**.
One more run at e51e8760 was stopped early, for a newer commit.

| Product | Seed | Nodes | Faults | Committed | Result |
|---|---|---|---|---|---|
| 8c098fec, before one-round commits | 7101 | 3 | All 38, until it failed | 47,219 | Slow repair; no final read |
| 8c098fec | 7102 | 5 | All, until it failed | 49,015 | Slow repair; no final read |
| 8c098fec | 7103 | 3 | All but `damage-all-logs` | 58,117 | 1 `availability` |
| 909e0ad7, one protocol thread | 7201 | 3 | All, until it failed | 70,625 | Slow repair, 1 `availability`; no final read |
| e51e8760, a draft of a1eac683 | 7301 | 5 | All | 54,562 | Passed |
| f558e449 | 7102 | 5 | All | 60,578 | Passed |
| f558e449 | 7101 | 3 | All | 73,153 | 1 `availability` |
| f558e449, repeated once at a lower load | 7101 | 3 | All | 56,517 | Passed |
| e26f1a64 | 7400 | 3 | A quarter | 18,568 | Passed |
| e26f1a64 | 7401 | 5 | The second quarter | 13,010 | Passed |
| e26f1a64 | 7402 | 3 | The third | 13,797 | 13 `P6.connections` |
| e26f1a64 | 7403 | 5 | The fourth | 13,554 | 11 `P6.connections` |

At 8c098fec and at f558e449, 47 of 49 runs of the scripts held. The other two expect what the design changed on purpose. One waits for the quarantine of an old disk.
In the other, `init` on two wiped nodes forms a second cluster, which the old member refuses. `bin/tandem demo` passed at f558e449.

## Findings

| Finding | Cause | State |
|---|---|---|
| **Slow repair.** After damage to a log of about 300 MB, the cluster was not healthy within 90 s. Reads and writes went on. | The first guess was the machine's load. But the repair requests had gaps of 1, 2, 4, 8, 16 and 32 s. `LogRepair` backed off whenever a round found at least as many records as the last, which is normal while the scrub reports new ranges. | Fixed in f558e449. The same faults of the same seeds then took 52 and 67 s. |
| **A node had three sockets to a paused peer for up to 8 s.** The limit is two. | Not traced. Both times a partition of that node ended just as the peer was paused. Two sockets lasted for the whole pause, and the peer had two as well, so it had probably opened both. The third was replaced like a dial. | [Fixed later](../bugs/sessions/overlapping-dials.md) |
| **A commit waited 5.3 s, and at 8c098fec 5.8 s, during `kill-under-curl`.** The limit is 5 s. | Probably the load of 110. It was the first fault, on cold JVMs, and at f558e449 only 12 to 32 transactions a second committed before the kill. The repeat, at a load of about 35, waited 2.2 s. | Not changed |
| With one protocol thread, commits waited over 5 s during `restart-under-curl`. | They were the backlog of the preceding outage of 28 s, which drained at 20 to 60 commits a second. Why it was so slow was not traced. | Open for that design |

## Tests that accept more than before

| Change | Verdict |
|---|---|
| Three damage tests [require a wait](../decisions/damage-without-proof.md#the-price) where they required progress | Weaker on availability. P1 does not need the wait, which protects a group with two faulty disks of three. The replicas cannot tell that case from one faulty disk and a power loss. At 8c098fec, 10 of seeds 700,001 to 704,000 needed `trust-disk` for damaged entries. Seed 700,762 had one damaged store and three power losses. |
| `DiskTrustOperator` | It takes proof and lost entries from the replicas' own state, and does not check that damage was injected. It would therefore end a wait whose cause is a wrong report of damage. |
| `RecoveryOperator` | It does not check that the rebuild delay explains a group of two voters. It ran in one of those 4,000 seeds, which had the short delay. |
| `HISTORY_CHANGED` in seeds | After an accepted loss, one raised stream epoch allows the error on every stream. That is wider than the guarantee. The records are still checked in full. |
| `RecoveryWorkload` allows timestamps up to 100 ms after the loss | That is the lead of a new leader's clock, and it covers only commits that were pending. Two added checks are stricter. |
| `PublishOrderTest` | It now tests only a stream's queue, and no longer that a stored `ADVANCE_CLOCK` raises later proposals. |
