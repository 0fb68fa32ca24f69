# Deleted records stayed in the directory of a lost split

The tester of the archive's fixes (FA5) found it. After a return to disks from before a split, 7 of 20 deleted records stayed in the archive, and `status` was silent.

## Cause

A leader swept only the directory of its range's start, and no partition started at the lost child's.

## Fix

In a later timeline, a leader lists the directories inside its range. It sweeps each that has objects like its own, with the same owner, wait and check for missing objects.

## Tests

`ArchiveHistoryTest.objectsOfALostSplitAreSweptOnceTheirRecordsAreFound` and `copyWithTheSameIdDeletesNothingOfTheRunningOriginalsSplit`, and `outside/lost_split_keeps_deleted_records.py`.

## Cost

In a later timeline, each replica lists the cluster's directories when it first leads after a start.

The first version computed the 15 directories that four splits can make, and neither searched nor swept deeper ones. We had believed that a store can only list all objects under a path, but S3 has a delimiter. `ArchiveHistoryTest.objectsOfSixLostSplitsAreSearchedAndSwept` could not read a moved record before `ObjectStore.listDirectories` existed.
