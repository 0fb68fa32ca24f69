# A split hid a fork

**Found by** the tester of recoveries, a model (RC7).

**Symptom.** The only holder of 100 acknowledged records returned after their partition had split. It deleted its replica, saved nothing, and the cluster was healthy.

**Cause.** A retired parent was removed without a comparison, and a child knew no term from before its split.

**Fix.** A child inherits its parent's terms. `ParentRemover` compares a parent that has missed its split with them, and saves the entries that differ. It asks a local descendant, or at format level 2 a leader.

**A fork within one term** was still missed, because the parent's hashes are deleted with its tables. So was an old fork in a replica that had been replaced without a split. In three new tests, the holder saved none of its 4 forked replicas.
`RecordComparer` now sends the last record of each stream, in pages of 512, to the partition that owns the stream, and saves the replica if one is missing. A snapshot's receiver [already compared in this way](../../decisions/majority-without-evidence.md), and both use `LastRecords`.
A moved replica is compared only if its leader no longer has the hash, so an ordinary move pays nothing.

| Rejected option | Reason |
|---|---|
| Save every parent that cannot be compared | It would warn of lost records whenever a node was down during a split. |
| Let the children inherit the hashes | They have only those since the last checkpoint, and the holder can have stopped at any entry. |
| Start a new term whenever a follower falls silent | It misses the entries before that timeout, and adds an election to every failure. |

**A fork without a published record** was missed too, as the review of the changed tests (a model) found. There were three causes.

| Cause | Fix |
|---|---|
| An idle follower does not know that its last entry is committed, and that entry has the `PUBLISH` rows. | The comparison includes the last 512 such rows of unapplied entries. They hold even if the entry is replaced. A row is skipped while the other side still has its transaction unpublished. |
| Only records were compared. | A stream's first offset, its delete and the timestamp of its last other change can only rise, except at an expiry. At equal timestamps a digest of the cursors decides. |
| If the terms differed too, only the entries after the last shared term were saved. | A shared term proves no shared entry, so a parent saves all. |

The review had blamed the first cause for the failure of `forkWithinOneTerm…`, and so did we. It was the third: the file existed, with one entry and no record. The test has its first workload again.

**A false report** followed from that fix, as its tester (a model) found (FL3-1). The expiry of a stream without records had seemed to leave no trace, so the comparison asked whether a rule could have caused it. After the rule's removal, a node that had only been down reported a fork. But an expiry keeps the stream's row, and the comparison now relies on that. Its first version took every change without a record for that of an empty stream, and so missed cursors in unapplied entries again, which `forkOfUnappliedPublications…` showed. It now compares the holder's next offset with that of the last expiry. `expiryOfStreamsWithCursorsIsNoFork` and `recovery/false_fork_after_rule_change.py` show it.

**What remains.** A later change of a stream's cursors or metadata on the other side hides a lost one, because the state is then one that the holder's history could have reached. `LogForkTest.laterChangeOfAnotherCursorHidesAForkOfCursors` shows it. In a stream that has never had a record on the holder, a later append hides it too.

| Way to close it | Why it was not built |
|---|---|
| A timestamp for each cursor | It doubles each stored cursor, and a later change or removal of the same cursor still hides the lost one. |
| The group keeps the hashes that follow an absent member's last acknowledgement, and sparser ones after those | It is exact, but needs new replicated state in entries, checkpoints, snapshots and children. It would only add a report to [a loss that stays](../../decisions/majority-without-evidence.md). |

**An attempt** (81f00252, reverted) sent each cursor's name and value, and took one that was absent or lower on the other side for a fork. The holder then saved its replicas in that test. But it also did in `removalOfACursorDuringAnOutageIsNoFork`, where a client removes the cursor while the node is merely down. The two runs leave the same cursors on both sides, and a later timestamp on the current one, so no comparison of those can separate them. Ordinary outages would have warned of lost records, and kept copies of trimmed ones. Metadata has no order at all, so the attempt did not cover it.

A stream could also store when one of its cursors was last removed or lowered. That would excuse the second run, and hide the fork again after any such change. Release 0.3.0 does not maintain that time, so it needs a start per stream too. It was not built. An exact fix needs the hashes in the table's second row.

A holder that crashed before it logged a publication shows nothing either. A forked replica that its own group rebuilds still saves only the entries after the last shared term, because saving all would copy the whole log after every `trust-disk`. At format level 1 only local descendants can be asked.

**Tests.** The tests of forks in `LogForkTest`, and `recovery/split_hides_fork.py`. In 200 seeds without recoveries, restores and inconsistent leaders, no replica reported a fork.

**Cost.** Five messages in version 11. A replica that has missed its split stays for a few more ticks, and each of its streams costs one lookup. The comparison reads its unapplied entries once.
