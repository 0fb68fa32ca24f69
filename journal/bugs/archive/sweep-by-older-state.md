# A sweep deleted the last copy on the word of an older state

The tester of outside services (OU5) showed it, and it was a known issue (KN9). After `partition recover` or with old disks, old records were unreadable, and a sweep deleted the object that had them. A drill with the cluster's id deleted the running original's object.

## Cause

A sweep deleted every object that its own history did not know.

## Fix

A new timeline claims its directory and waits, nothing is deleted beside a missing object, and the leader copies the records of missing objects from unreferenced ones. See [the decision](../../decisions/archive-histories.md).

## Tests

`ArchiveHistoryTest`, `outside/older_state_loses_archived_records.py` and `outside/copy_sweeps_original_objects.py`.

## Cost

Deletions wait for half of `erase-deadline` in each new timeline, which includes a reboot of a majority.
