# A machine that was restored with its continuity file kept its proofs

**Found by** reading, and staged by an independent tester (a model) in `testing/faults/seeds/machine_snapshot.py`.

**Symptom.** A copy of A at a new address let both sides of a network partition commit (`partition`). A restored A and a lagging C served without
400 acknowledged records, and their holder B then exited (`away`) or was overwritten silently (`restarted`).

**Cause.** A start compared the disk only with a file that had been rolled back with it. Nothing compared the logs afterwards.

**Fix.**

- A start at a new address has no proof.
- The continuity file contains its own inode number, so a file that was restored from a copy is void. The script copies files, so all its modes now pass.
  **A hypervisor preserves the inode number.** The script's new option `--same-inode` stands for that case, to which the next two points apply.
- When B returns, the [fork is detected](../../decisions/log-forks.md), the partition waits, and `trust-disk` on B restores B's records.
- The continuity file names each group's last committed entry. Our first version missed `restarted`, because B was killed before any later entry
  recorded the commit, and so replaced the entries as uncommitted ones.

**What cannot be fixed.** After a hypervisor's revert, A and C are in exactly the state of a run in which B crashed before the commits. That run must be served,
so this one is served too until B returns. We looked for an input from outside the snapshot. The boot id and the inode number are inside it, and a jump of the
wall clock also follows every suspend. A hypervisor's generation id is not present everywhere, and we did not build on it. Giving up all proofs at every start would stop a partition
whenever one process restarts while a replica is down, and would not cover a resumed process.

If B was a follower and died before it learned of the commit, its entries look like those of a leader that crashed before its own sync. They are then replaced
without a report. With `--same-inode --choose`, `away` recovered all 400 records in 2 of 2 runs, and `restarted` recovered 200 in its one run.

**Tests.** `LogForkTest`, `ContinuityFileTest`, and the mutations `new-address-withdraws-proofs`, `forked-voter-does-not-count` and `continuity-names-last-commit`.
Seeds now roll back and copy nodes together with their continuity files.

**Cost.** A change of address counts as a reboot. A partition with a fork stops although a majority agrees.
