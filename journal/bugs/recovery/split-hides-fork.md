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

**What remains.** The records show no lost change of a cursor alone, and no record that the holder had not published. At format level 1 only local descendants can be asked.

**Tests.** Five tests in `LogForkTest`, and `recovery/split_hides_fork.py`. In 200 seeds, 21 comparisons raised no false alarm.

**Cost.** Five messages in version 11. A replica that has missed its split stays for a few more ticks, and each of its streams costs one lookup.
