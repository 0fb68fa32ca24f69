# A new timeline waits before it deletes, and searches for missing records

A sweep's argument holds in one history. Old disks, a recovery and a drill with the cluster's id each bring a second one, and release 0.3.0 then deleted the only copy of records.

## Options

Only the chosen rows were built.

| Option | Verdict |
|---|---|
| Treat a restore as a copy, with a new directory | Every change of several addresses would rewrite the whole archive, and leave the old directory to the operator. |
| Mark each object with its timeline and entry, and delete only one's own | A drill still deletes the objects from before the copy, if someone deletes its streams. Objects of release 0.3.0 have no mark, and those of a lost history would stay for ever. |
| Never delete what existed before a restore | That ends the promise of `erase-deadline`. |
| One owner for each directory, and a wait after each change (chosen) | Two running clusters keep replacing each other. It needs no new row or message, and works for old objects. |
| Delete nothing beside a missing object (chosen) | It protects a last copy however the state went back. A stream that the lost history has deleted blocks its partition's deletions until the operator deletes it again, and `status` names it. |
| Refer to the object in which the records are found | An unreferenced object could then become referenced, which sweeps exclude. |
| Copy the records from it (chosen) | It is an ordinary rewrite, which nodes of release 0.3.0 can apply. |

No node can tell a restore from a reboot, so every new timeline waits. The wait is half of `erase-deadline`, like the wait of a rewrite. The simulator's seeds cannot run for 12 hours, so their last phase dates the owners back. `ArchiveHistoryTest` runs the real wait.

The first version claimed a directory at its first sweep, up to a minute into the term. Nodes that were declared lost could then have swept the survivors' first uploads. A leader now claims it before it uploads.

## Limits

- An original that is stopped for the whole wait cannot be told from the disks that a restore has replaced. The copy then deletes what only the original needs. The same holds for an original on release 0.3.0, which never replaces an owner.
- The search and the sweeps look in the directories of up to four further splits of the lost history.
- A cluster that starts a timeline more often than twice per `erase-deadline` deletes nothing.
