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

## The deletion lock

The wait alone still lost records. An original that was stopped for the whole wait, or ran release 0.3.0, never replaced the copy as the owner.

| Option | Verdict |
|---|---|
| A longer wait | An original can be stopped for any time. |
| Take `disk set-cluster` with the cluster's own id as the statement that no original remains | A copy at other addresses cannot start without that command, so the mistake is exactly that statement. |
| Release the deletions with the confirmation of the tokens | A drill confirms its tokens too. |
| Keep only the objects from before the restore | A running original of release 0.3.0 uploads further ones. |
| A stored flag in the timeline | It needs format level 2, and the likeliest copy is the rehearsal of an upgrade. |
| An object that only an operator deletes, written unless reboots alone separate the owner from the leader (chosen) | A reboot needs no operator, and a restore or a recovery has one already. A restore raises the timeline's number by 2, which release 0.3.0 accepts, so the 64 ancestors show it without a new field. |

Only the last was built. Its cost is that the archive grows, and keeps deleted records, until the operator has deleted the lock. Each deletion takes one more request.
A cluster that had a recovery under release 0.3.0 gets a needless lock once, and so does one whose owner object is damaged or over 64 timelines old.

In 200 seeds without damaged bytes, no lock was written where the previous owner was an ancestor by reboots alone.

## The owner's progress

We first held that a copy from volume snapshots cannot be told from a reboot, because it has the same disks, settings and archive. A second look showed that this holds only if the original has left no trace in the archive since the snapshots. A snapshot from Monday, of an original that ran until Friday, deleted four days of objects although the archive could have shown the difference.

| Option | Verdict |
|---|---|
| Lock if an unreferenced object is younger than the previous timeline's last entry | An upload that a power loss has interrupted looks the same, so ordinary reboots would need an operator. |
| Put the leader's entry into each object's footer | A sweep would read every footer before its first deletion. It misses an original that has only committed. |
| Compare the machine's identity | A volume that moves to another machine is an ordinary reboot, as in Kubernetes. |
| Each sweep stores the last applied entry in the object `progress`, and a claim that lacks that entry writes the lock (chosen) | A reboot loses no applied entry, so it never gets the lock. |

It costs one upload of 34 bytes for each sweep of a partition that has archived records and a new entry, and one read for each claim. A return to older volume snapshots now gets the lock, like any other restore.
`ArchiveHistoryTest.copyFromVolumeSnapshotsDeletesNothingOfAnOriginalThatHasContinued` and `copy_deletes_originals_objects.py --snapshot --continued` show it.

## Limits

- No fix is possible if the original stops at the snapshots. Consider two runs. In one, a cluster loses power, starts again, and deletes a stream. In the other, a copy of those disks starts at the same addresses, and deletes it. The nodes have the same inputs in both. `erase-deadline` requires the object's deletion in the first, and the original needs it in the second. Only a lock after every reboot would cover it, and erasure would then depend on an operator in ordinary operation. `copy_deletes_originals_objects.py --snapshot` is expected to fail. An original of release 0.3.0 stores no progress, so its copy cannot tell either.
- A cluster that starts a timeline more often than twice per `erase-deadline` deletes nothing.
