# A split hid a fork

**Found by** the tester of recoveries, a model (RC7).

**Symptom.** The only holder of 100 acknowledged records returned after their partition had split. It deleted its replica, saved nothing, and the cluster was healthy.

**Cause.** A retired parent was removed without a comparison, and a child knew no term from before its split.

**Fix.** A child inherits its parent's terms. `ParentRemover` compares a parent that has missed its split with them, and saves the entries that differ. It asks a local descendant, or at format level 2 a leader.

**What remains.** A fork within one term needs the parent's hashes, which are deleted with its tables. Saving every parent that cannot be compared would warn of lost records whenever a node was down during a split. Children that release 0.3.0 has built have no earlier terms.

**Tests.** Two tests in `LogForkTest`, and `recovery/split_hides_fork.py`.

**Cost.** Two messages in version 11.
