# A copy deleted the objects of its stopped original

**Found by** the author of the directories' owners, a model, as a limit of that design.

**Symptom.** A copy with the cluster's id ran for half of `erase-deadline` while its original was stopped, or ran release 0.3.0. It deleted the objects that it did not refer to, and the original's reads then timed out.

**Cause.** The copy took the silence of the previous owner as proof that it was gone.

**Fix.** After a restore or a recovery, a leader writes a deletion lock, which only an operator removes. [The decision](../../decisions/archive-histories.md#the-deletion-lock) has the options, the cost and the case that remains.
The original does the same when it finds a copy's timeline, because it used to delete a stopped copy's objects in the same way.

**Tests.** Five tests in `ArchiveHistoryTest`, from `copyWithTheSameIdDeletesNothingOfTheStoppedOriginal` on, and `outside/copy_deletes_originals_objects.py`.

**Copies from volume snapshots** looked like reboots, and wrote no lock. They now do if the original has [run on since the snapshots](../../decisions/archive-histories.md#the-owners-progress). The case with `--snapshot --continued` shows it, and the one without `--continued` is open.
